// The tables of tenants, file classes, satellites and files.

// In a comparison, each cell also has the other run's value.
function drawTenantTable(run, selectedName) {
  const makeColumn = (label, getValue, format, formatOther = format) =>
    makeNumberColumn(
      label,
      (group) => [getValue(run, group)].flat()[0],
      (_, group) => {
        const otherGroup = findGroup(run.other, group.name);
        const note = run.other && `other: ${otherGroup ? formatOther(getValue(run.other, otherGroup)) : ABSENT}`;
        return createAnnotated(format(getValue(run, group)), note);
      },
    );
  // The scores omit user files in seconds without demand of the scenario.
  const getScoredGoodput = (entry, group) =>
    group.scored_decoded_bytes === 0 && sumValues(group.user_bytes) > 0 ? null : getGoodput(entry, group);
  drawTable('tenants', {
    columns: [
      makeTextColumn(
        'Tenant',
        (group) => group.name,
        (name) => createLink(name, 'selectTenant', name),
      ),
      makeColumn(
        'Lowest share',
        (entry, group) => getWorstWindow(entry, group)?.ratio,
        (ratio) => createMeter(ratio, getShareTone(run.summary, ratio)),
        formatPercent,
      ),
      makeNumberColumn(
        'In window',
        (group) => getWorstWindow(run, group)?.start_s,
        (start, group) => (isAbsent(start) ? ABSENT : formatInterval(start, getWorstWindow(run, group).end_s)),
      ),
      makeColumn('Goodput', getScoredGoodput, formatRate),
      ...(run.user_files.length > 0 ? [makeColumn('Your files', getUserGoodput, formatRate)] : []),
      makeColumn('Bargained share', getShare, formatRate),
      makeColumn('Backlog', getFinalBacklog, formatBytes),
      makeColumn(
        'Files released',
        (_, group) => [group.released_count, group.file_count],
        (counts) => counts.map(formatCount).join(' of '),
      ),
      makeColumn('Median latency', (_, group) => group.p50, formatPercentile),
      makeColumn('p99 latency', (_, group) => group.p99, formatPercentile),
    ],
    rows: run.tenants,
    noun: 'tenants',
    rowLimit: 30,
    sortLabel: 'Lowest share',
    emptyText: 'No tenant has submitted a file.',
    isSelected: (group) => group.name === selectedName,
  });
}

function drawClassTable(run, group) {
  const formatSize = (fullScaleBytes) => formatBytes(convertUnits(run, fullScaleBytes * run.summary.scale));
  drawTable('classes', {
    columns: [
      makeTextColumn(
        'Class',
        (row) => row.label,
        (label, row) => createAnnotated(label, row.describe(formatSize)),
      ),
      makeNumberColumn('Files', (row) => row.file_count, formatCount),
      makeNumberColumn('Released', (row) => row.released_count, formatCount),
      makeNumberColumn('Median', (row) => row.p50, formatPercentile),
      makeNumberColumn('p99', (row) => row.p99, formatPercentile),
    ],
    rows: FILE_CLASSES.filter(({ key }) => group.classes[key]).map((fileClass) => ({
      ...fileClass,
      ...group.classes[fileClass.key],
    })),
    isSortable: false,
    emptyText: 'No file was submitted.',
  });
}

function drawSatelliteTable(run, group) {
  drawTable('satellites', {
    columns: [
      makeTextColumn('Satellite', (row) => row.name),
      makeNumberColumn('Backlog', (row) => convertUnits(run, row.backlog_bytes), formatBytes),
      makeNumberColumn('Unreleased files', (row) => row.waiting_count, formatCount),
      makeNumberColumn('Decoded', (row) => convertUnits(run, row.decoded_bytes), formatBytes),
      makeNumberColumn('Longest wait', (row) => row.max_latency_s, formatDuration),
    ],
    rows: toObjects(group.satellites, SATELLITE_KEYS),
    noun: 'satellites',
    printedRowLimit: 10,
    emptyText: 'No file was submitted.',
  });
}

function drawFileTables(run, group) {
  const name = makeTextColumn('File', (file) => file.name);
  const satellite = makeTextColumn('Satellite', (file) => file.node);
  drawTable('slowest-files', {
    columns: [
      name,
      satellite,
      makeNumberColumn('Size', (file) => convertUnits(run, file.size_bytes), formatBytes),
      makeNumberColumn(
        'Latency',
        (file) => file.latency_s,
        (seconds, file) =>
          createAnnotated(formatLatency(seconds, file.is_released), file.state === 'refused' && 'refused'),
      ),
    ],
    rows: group === run.fleet ? run.files : run.files.filter((file) => file.tenant === group.name),
    noun: 'files',
    printedRowLimit: 10,
    emptyText: 'No file was submitted.',
  });
  getElement('user-file-section').hidden = run.user_files.length === 0;
  drawTable('user-files', {
    columns: [
      name,
      makeTextColumn('Tenant', (file) => file.tenant),
      satellite,
      makeTextColumn(
        'State',
        (file) => file.state,
        (state, file) => createStatus(formatIdentifier(state), file.is_released ? 'good' : ''),
      ),
      makeNumberColumn('Actual size', (file) => file.size_bytes, formatBytes),
      makeNumberColumn('Accepted at', (file) => file.start_s, formatTime),
      makeNumberColumn(
        'Latency',
        (file) => file.latency_s,
        (seconds, file) => formatLatency(seconds, file.is_released),
      ),
    ],
    rows: run.user_files,
    noun: 'files',
    rowLimit: 5,
  });
}

function drawTenants(run) {
  fillSelect('tenant', [['', 'All tenants'], ...run.tenants.map(({ name }) => [name, name])]);
  const tenant = getElement('tenant').value;
  const [group, otherGroup] = [findGroup(run, tenant), findGroup(run.other, tenant)];
  setContent('delivery-title', `Delivery for ${tenant || 'all tenants'}`);
  drawGoodput(run, group, otherGroup);
  drawBacklog(run, group, otherGroup);
  drawLatencies(group, otherGroup);
  drawClassTable(run, group);
  drawSatelliteTable(run, group);
  drawFileTables(run, group);
  drawTenantTable(run, tenant);
}
