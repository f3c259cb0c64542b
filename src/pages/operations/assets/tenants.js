// The tenants: their rates, their bytes in a period, and the rollout of their policy.
const MAX_NAMED_LATE_NODE_COUNT = 10;
// The counters at the start of the user's period, as { time, tenants }, or null for the ground node's start.
let periodStart = null;

const TENANT_COLUMNS = [
  makeTextColumn(
    'Tenant',
    (row) => row.tenant,
    (name) => createLink(name, 'showFiles', name, ''),
  ),
  makeNumberColumn('Backlog', (row) => row.unsent_bytes, formatBytes),
  makeNumberColumn('Bargained share', (row) => row.share_bytes_per_second, formatRate),
  makeNumberColumn('Sending', (row) => row.sent_bytes_per_second, formatRate),
];

function drawTenants(tenants, { satellites }) {
  const staleCount = satellites.filter((node) => node.is_stale).length;
  const staleNote = `The backlogs include the old reports of ${formatQuantity(staleCount, 'satellites')} without telemetry.`;
  setContent('stale-tenant-note', ...(staleCount > 0 ? [staleNote] : []));
  drawTable('tenants', {
    columns: [
      ...TENANT_COLUMNS,
      makeMeterColumn('Share used', (row) =>
        row.unsent_bytes > 0 ? computeRatio(row.sent_bytes_per_second, row.share_bytes_per_second) : null,
      ),
      makeNumberColumn('Satellites', (row) => row.satellite_count, formatCount),
      makeNumberColumn(
        'Oldest open file',
        (row) => Math.max(0, Math.round((Date.now() - Date.parse(row.oldest_open_time)) / 1000)),
        formatDuration,
      ),
      makeNumberColumn('Median latency', (row) => row.median_latency_s, formatDuration),
      makeNumberColumn('Highest latency', (row) => row.max_latency_s, formatDuration),
    ],
    rows: tenants,
    noun: 'tenants',
    sortLabel: 'Backlog',
    isDescending: true,
    emptyText: 'No tenant has data on board.',
  });
}

// `countedSeconds` is the time since the ground node started its counters.
function drawEntitlements(tenants, countedSeconds, time) {
  const counterStartTime = time - 1000 * countedSeconds;
  // The ground node has restarted.
  if (periodStart && counterStartTime > periodStart.time) periodStart = null;
  const rows = tenants.map(({ tenant, sent_bytes: sentBytes, entitled_bytes: entitledBytes }) => {
    const start = periodStart?.tenants.find((row) => row.tenant === tenant);
    return {
      tenant,
      sentBytes: sentBytes - (start?.sent_bytes ?? 0),
      entitledBytes: entitledBytes - (start?.entitled_bytes ?? 0),
    };
  });
  const startTime = periodStart?.time ?? counterStartTime;
  setContent(
    'period',
    `For ${formatDuration(Math.round((time - startTime) / 1000))}, since ${periodStart ? formatClockTime(startTime) : 'this ground node started'}. `,
    'A tenant is entitled to its bargained share while it has a backlog. To bill, use “crossflow usage”.',
  );
  getElement('whole-period').hidden = !periodStart;
  drawTable('entitlements', {
    columns: [
      makeTextColumn('Tenant', (row) => row.tenant),
      makeNumberColumn('Sent', (row) => row.sentBytes, formatBytes),
      makeNumberColumn('Entitled', (row) => row.entitledBytes, formatBytes),
      makeMeterColumn('Sent of entitled', (row) => computeRatio(row.sentBytes, row.entitledBytes)),
    ],
    rows,
    noun: 'tenants',
    sortLabel: 'Entitled',
    isDescending: true,
    emptyText: 'No tenant has sent data.',
  });
}

function drawRollout(fleet) {
  const version = getPolicyVersion(fleet);
  if (version === 0) return setContent('rollout');
  const lateNames = fleet.nodes.filter((node) => node.policy_version < version).map((node) => node.name);
  const counts = `${formatCount(fleet.nodes.length - lateNames.length)} of ${formatQuantity(fleet.nodes.length, 'nodes')}`;
  const unnamedCount = lateNames.length - MAX_NAMED_LATE_NODE_COUNT;
  const names =
    lateNames.slice(0, MAX_NAMED_LATE_NODE_COUNT).join(', ') +
    (unnamedCount > 0 ? ` and ${formatCount(unnamedCount)} more` : '');
  return setContent(
    'rollout',
    `Rollout of ${formatPolicy(version)}: ${counts}. `,
    lateNames.length > 0 ? createStatus(`Late: ${names}`, 'warning') : '',
  );
}

ACTIONS.set('startPeriod', () => {
  periodStart = { time: snapshot.time, tenants: snapshot.tenants };
  drawPage();
});
ACTIONS.set('showWholePeriod', () => {
  periodStart = null;
  drawPage();
});
