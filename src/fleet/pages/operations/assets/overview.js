// The headline figures, the problems, the spools, and the details of one node.
const NEARLY_FULL_FRACTION = 0.9;
const NEARLY_FULL_SECONDS = 3600;
const NO_TELEMETRY = 'No telemetry';

const createNodeLink = (name) => createLink(name, 'selectNode', name);
const createDatedNodeLink = (name, node) =>
  createAnnotated(createNodeLink(name), node.is_stale && `as of ${formatDuration(node.age_s)} ago`);
const getSpoolFraction = (node) => computeRatio(node.spool_used_bytes, node.spool_capacity_bytes);
// A satellite that is cut off continues to fill its spool.
const getSecondsUntilFull = (node) =>
  node.seconds_until_full === null ? null : Math.max(0, node.seconds_until_full - node.age_s);

const getPolicyVersion = ({ nodes }) => nodes.reduce((version, node) => Math.max(version, node.policy_version), 0);
// A version is the Unix time of its signature, in milliseconds.
const formatPolicy = (version) => (version > 0 ? `the policy of ${formatClockTime(version)}` : 'no published policy');
const isSpoolFull = (node) => getSpoolFraction(node) >= NEARLY_FULL_FRACTION || node.full_quotas.length > 0;

// The steps of `keys rotate-ca`, in their order.
const CA_STEPS = ['staged', 'switched', 'retired'];
const formatAuthority = (node) => (node.ca_id ? `CA ${node.ca_id} ${node.ca_step}` : 'the first CA');

// Returns null unless a node reports a replacement of the CA. A ground node has each step first.
function findNewestAuthority({ nodes }) {
  const getRank = (node) => (node.role === 'ground' && !node.is_stale ? 10 : 0) + CA_STEPS.indexOf(node.ca_step);
  const [newest] = nodes.filter((node) => node.ca_id).sort((first, second) => getRank(second) - getRank(first));
  return newest ? formatAuthority(newest) : null;
}

// Returns [{ node, tone, problem, detail, link }], the most severe first.
function listProblems(fleet) {
  const problems = [];
  const policyVersion = getPolicyVersion(fleet);
  const authority = findNewestAuthority(fleet);
  for (const node of fleet.nodes) {
    const addProblem = (tone, problem, detail, link) => problems.push({ node, tone, problem, detail, link });
    for (const { component, message } of node.faults) addProblem('bad', `Fault: ${component}`, message);
    if (getSpoolFraction(node) >= NEARLY_FULL_FRACTION) {
      addProblem(
        'bad',
        'Spool nearly full',
        `${formatBytes(node.spool_used_bytes)} of ${formatBytes(node.spool_capacity_bytes)}`,
      );
    }
    for (const { tenant, spool_bytes: bytes, limit_bytes: limit, is_refused: isRefused } of node.full_quotas) {
      const usage = `Tenant ${tenant} uses ${formatBytes(bytes)} of its ${formatBytes(limit)}`;
      if (isRefused || bytes >= limit) addProblem('bad', 'Quota full', `${usage}, and its files are refused`);
      else addProblem('bad', 'Quota nearly full', usage);
    }
    if (node.undeliverable_transfers > 0) {
      const files = formatQuantity(node.undeliverable_transfers, 'files');
      addProblem('bad', 'Undeliverable files', `The spool keeps ${files} with a conflicting ID or damaged contents`, [
        'Show files',
        'showFiles',
        '',
        node.name,
      ]);
    }
    if (node.policy_version < policyVersion)
      addProblem(
        'warning',
        'Old policy',
        `It reports ${formatPolicy(node.policy_version)}, not ${formatPolicy(policyVersion)}`,
      );
    if (authority && node.ca_step === 'unsupported')
      addProblem('warning', 'Old CA', `Upgrade it, because its version cannot follow to ${authority}`);
    else if (authority && formatAuthority(node) !== authority)
      addProblem('warning', 'Old CA', `It reports ${formatAuthority(node)}, not ${authority}`);
    if (node.is_stale) addProblem('warning', NO_TELEMETRY, `The last report is ${formatDuration(node.age_s)} old`);
  }
  return problems.sort((first, second) => (second.tone === 'bad') - (first.tone === 'bad'));
}

function drawProblems(fleet) {
  const problems = listProblems(fleet);
  if (problems.length === 0) setBadge('health', 'No problem reported', 'good');
  else setBadge('health', formatQuantity(problems.length, 'problems'), problems[0].tone);
  getElement('problem-section').hidden = problems.length === 0;
  drawTable('problems', {
    columns: [
      makeTextColumn(
        'Node',
        (row) => row.node.name,
        (name, row) => (row.problem === NO_TELEMETRY ? createNodeLink(name) : createDatedNodeLink(name, row.node)),
      ),
      makeTextColumn(
        'Problem',
        (row) => row.problem,
        (text, row) => createStatus(text, row.tone),
      ),
      makeTextColumn(
        'Detail',
        (row) => row.detail,
        (text, row) => createElement('span', text, ...(row.link ? ['. ', createLink(...row.link)] : [])),
      ),
    ],
    rows: problems,
    noun: 'problems',
    rowLimit: 5,
  });
}

function drawFleetFigures(fleet, tenants) {
  const { satellites, stations } = fleet;
  const fullest = satellites.reduce(
    (best, node) => (getSpoolFraction(node) > getSpoolFraction(best) ? node : best),
    satellites[0],
  );
  const fullestFraction = fullest && getSpoolFraction(fullest);
  const reportingCount = satellites.filter((node) => !node.is_stale).length;
  const staleNote = reportingCount < satellites.length ? ', partly from old reports' : '';
  drawFigures('figures', [
    {
      label: 'Satellites reporting',
      value: formatCount(reportingCount),
      detail: `of ${formatCount(satellites.length)}`,
      tone: reportingCount < satellites.length ? 'warning' : '',
    },
    {
      label: 'Stations in contact',
      value: formatCount(stations.filter((node) => node.neighbors.length > 0).length),
      detail: `of ${formatCount(stations.length)}`,
    },
    {
      label: 'Downlink rate',
      value: formatRate(fleet.downlinkRate),
      detail: `of ${formatRate(fleet.downlinkCapacity)}`,
    },
    {
      label: 'Backlog',
      value: formatBytes(sumValues(tenants, (tenant) => tenant.unsent_bytes)),
      detail: `not yet sent${staleNote}`,
    },
    {
      label: 'Open files',
      value: formatCount(sumValues(satellites, (node) => node.open_transfers)),
      detail: `not yet acknowledged${staleNote}`,
    },
    {
      label: 'Fullest spool',
      value: formatPercent(fullestFraction),
      detail: fullest ? createDatedNodeLink(fullest.name, fullest) : 'no satellite',
      tone: fullest && isSpoolFull(fullest) ? 'bad' : '',
    },
  ]);
}

// The spools that are nearly full for any tenant come first, then those that fill within an hour, and then the others by their use.
// Only a current report can state that a satellite refuses files.
function createRefusalTime(seconds, node) {
  if (isAbsent(seconds)) return ABSENT;
  if (node.seconds_until_full < 1 && !node.is_stale) return createStatus('now', 'bad');
  return createAnnotated(
    seconds < 1 ? createStatus('possibly now', 'warning') : `in ${formatDuration(Math.floor(seconds))}`,
    node.is_stale && 'estimated',
  );
}

function drawSpools({ satellites }) {
  const getUrgency = (node) =>
    isSpoolFull(node) ? -1 : Math.min(NEARLY_FULL_SECONDS, getSecondsUntilFull(node) ?? Infinity);
  drawTable('spools', {
    columns: [
      makeTextColumn('Satellite', (node) => node.name, createDatedNodeLink),
      makeMeterColumn('Used', getSpoolFraction, (_, node) => (isSpoolFull(node) ? 'bad' : '')),
      makeNumberColumn('Free', (node) => Math.max(0, node.spool_capacity_bytes - node.spool_used_bytes), formatBytes),
      makeNumberColumn('Refuses files', getSecondsUntilFull, createRefusalTime),
    ],
    rows: [...satellites].sort(
      (first, second) => getUrgency(first) - getUrgency(second) || getSpoolFraction(second) - getSpoolFraction(first),
    ),
    noun: 'satellites',
    rowLimit: 8,
    printedRowLimit: 8,
    emptyText: 'No satellite has reported.',
  });
}

// `node` is null, the API's FleetNode, or { name, error }.
function drawNodeDetails(node, allowsCommands) {
  getElement('node-section').hidden = !node;
  if (!node) return;
  const isSatellite = node.role === 'satellite';
  setContent('node-title', node.name);
  setContent(
    'node-actions',
    ...[
      isSatellite && createLink('Files', 'showFiles', '', node.name),
      isSatellite && allowsCommands && createLink('Command…', 'prepareCommand', 'logs', { node: node.name }),
      isSatellite && allowsCommands && node.is_stale && createLink('Declare its files lost…', 'declareLost', node.name),
      createLink('Close', 'selectNode', ''),
    ].filter(Boolean),
  );
  setContent(
    'node-summary',
    node.error ??
      [
        formatIdentifier(node.role),
        node.domain && `domain ${node.domain}`,
        `version ${node.version}`,
        node.ca_id && formatAuthority(node),
        `up for ${formatDuration(node.uptime_s)}`,
        isSatellite && `spool ${formatBytes(node.spool_used_bytes)} of ${formatBytes(node.spool_capacity_bytes)}`,
        `reported ${formatDuration(node.age_s)} ago`,
      ]
        .filter(Boolean)
        .join(' · '),
  );
  const makeLinkColumn = (label, key, format) =>
    makeNumberColumn(label, (link) => (link.peer_id === null ? null : link[key]), format);
  drawTable('node-links', {
    columns: [
      makeTextColumn('Port', (link) => `Port ${link.port}`),
      makeTextColumn('Peer', (link) => link.peer ?? (link.peer_id === null ? null : `ID ${link.peer_id}`)),
      makeTextColumn(
        'State',
        (link) => +link.is_usable,
        (isUsable) => (isUsable ? createStatus('Up', 'good') : createStatus('Down', 'muted')),
      ),
      makeLinkColumn('Sending', 'sent_bytes_per_second', formatRate),
      makeLinkColumn('Capacity', 'capacity_bytes_per_second', formatRate),
      makeLinkColumn('Loss', 'loss_ratio', formatPercent),
      makeLinkColumn('Round trip', 'round_trip_seconds', formatDuration),
    ],
    rows: (node.links ?? []).map((link, port) => ({ ...link, port })),
    noun: 'ports',
  });
  drawTable('node-tenants', {
    columns: TENANT_COLUMNS,
    rows: node.tenants ?? [],
    noun: 'tenants',
    rowLimit: 5,
    sortLabel: 'Backlog',
    isDescending: true,
  });
  getElement('node-errors').hidden = !node.errors?.length;
  setContent('node-errors', node.errors?.join('\n') ?? '');
}
