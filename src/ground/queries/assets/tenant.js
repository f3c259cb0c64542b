// Follows one file or product of a tenant.
const REFRESH_INTERVAL_MS = 5000;
const STATUS_UNAUTHORIZED = 401;
let currentOrder = null;

function drawFiles(rows) {
  const getTone = (state) => (state === 'released' ? 'good' : FAILED_STATES.includes(state) ? 'bad' : '');
  drawTable('files', {
    columns: [
      makeTextColumn(
        'File',
        (row) => row.name || row.file_id,
        (name, row) => createAnnotated(name, name !== row.file_id && row.file_id),
      ),
      makeTextColumn(
        'State',
        (row) => row.state,
        (state) => createStatus(formatIdentifier(state), getTone(state)),
      ),
      makeNumberColumn('Size', (row) => row.size_bytes, formatBytes),
      makeMeterColumn('Sent', (row) => computeRatio(row.sent_bytes, row.size_bytes)),
      makeNumberColumn('As of', (row) => row.report_time ?? row.finished_time, formatTimestamp),
      makeNumberColumn('Estimated arrival', (row) => row.estimated_time, formatTimestamp),
    ],
    rows,
    noun: 'files',
    rowLimit: 50,
  });
}

async function followOrder(order) {
  const url = `v1/progress/${encodeURIComponent(order.id)}?${new URLSearchParams({ tenant: order.tenant })}`;
  while (order === currentOrder) {
    const progress = await fetchJson(url, { headers: { Authorization: `Bearer ${order.token}` } }).catch((error) => ({
      error: error.status === STATUS_UNAUTHORIZED ? 'The token is not that of this tenant.' : `${error.message}.`,
    }));
    if (order !== currentOrder) return;
    setContent('summary', progress.error ?? describeProgress(progress));
    drawFiles(progress.files ?? []);
    await waitFor(REFRESH_INTERVAL_MS);
  }
}

getElement('order-form').addEventListener('submit', (event) => {
  event.preventDefault();
  const [tenant, token, id] = ['tenant', 'token', 'order'].map((name) => getElement(name).value.trim());
  currentOrder = { tenant, token, id };
  followOrder(currentOrder);
});
