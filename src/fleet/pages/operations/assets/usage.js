// Each tenant's delivered and entitled bytes, and its latency, from the release log.
const USAGE_INTERVAL_MS = 10000;
// The latest request.
let usageRequest = { since: getElement('usage-since').defaultValue, until: '', time: 0 };
// The latest request that has ended, with its `tenants` or its `error`.
let usage = null;

// Returns at once, so that a slow store delays no other part of the page.
function refreshUsage() {
  if (Date.now() - usageRequest.time < USAGE_INTERVAL_MS) return;
  const { since, until } = usageRequest;
  const request = (usageRequest = { since, until, time: Date.now() });
  callApi('v1/fleet/usage', { since, until })
    .catch((error) => ({ error }))
    .then((response) => {
      if (request !== usageRequest) return;
      usage = { ...request, ...response };
      drawUsage();
    });
}

function drawUsage() {
  if (!usage) return;
  const { since, until, time, tenants = [], error } = usage;
  const formatBound = (text) => (/^\d+[smhd]$/.test(text) ? `${text} ago` : text);
  setContent(
    'period',
    error
      ? createStatus(`The usage is unknown: ${error.message}.`, 'warning')
      : `Every file released from ${formatBound(since) || 'the start'} until ${formatBound(until) || formatClockTime(time)}. ` +
          'Latency runs from acceptance to release. A tenant is entitled to its bargained share while it has a ' +
          'backlog, so its files in flight are entitled but not yet delivered.',
  );
  drawTable('usage', {
    columns: [
      makeTextColumn('Tenant', (row) => row.tenant),
      makeNumberColumn('Files', (row) => row.file_count, formatCount),
      makeNumberColumn('Delivered', (row) => row.size_bytes, formatBytes),
      makeNumberColumn('Entitled', (row) => row.entitled_bytes, formatBytes),
      makeMeterColumn('Delivered of entitled', (row) => computeRatio(row.size_bytes, row.entitled_bytes)),
      ...[
        ['Median latency', 'latency_p50_s'],
        ['99th percentile', 'latency_p99_s'],
        ['Highest latency', 'latency_max_s'],
      ].map(([label, key]) => makeNumberColumn(label, (row) => (row.file_count > 0 ? row[key] : null), formatDuration)),
    ],
    rows: tenants,
    noun: 'tenants',
    sortLabel: 'Delivered',
    isDescending: true,
    emptyText: error ? '' : 'No file was released in this period.',
  });
}

onSubmit('usage-form', () => {
  usageRequest = { since: getElement('usage-since').value.trim(), until: getElement('usage-until').value.trim(), time: 0 };
  refreshUsage();
});
