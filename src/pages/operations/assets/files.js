// The search for a file.
const MAX_LISTED_TRANSFERS = 200;
const MAX_CURRENT_AGE_SECONDS = 15;
const SEARCH_INTERVAL_MS = 5000;
const WAIT_REASONS = new Map([
  ['transmit_start', 'before its transmit window'],
  ['no_feedback', 'its peer does not answer'],
  ['no_path', 'no path to a station'],
  ['store_down', 'the store is down'],
  ['ground_silent', 'the ground does not answer'],
  ['share', "limited by the tenant's share"],
  ['receipt', ''],
]);
// `answer` is the satellites' answer to this search, once they have been asked.
let fileSearch = { text: '', tenant: '', node: '' };

// Telemetry lists only some transfers. If none has the exact ID, all satellites are asked, at most every SEARCH_INTERVAL_MS.
async function findTransfers(search) {
  const { node } = search;
  let { text, tenant } = search;
  const listTransfers = () =>
    callApi('v1/fleet/transfers', { contains: text, tenant, node, limit: MAX_LISTED_TRANSFERS });
  let listing = await listTransfers();
  // A text with a slash is a part of a name or, if no name has it, TENANT/FILE_ID.
  const key = text.match(/^([^/]+)\/([^/]+)$/);
  if (key && listing.match_count === 0 && [key[1], ''].includes(tenant)) {
    [, tenant, text] = key;
    listing = await listTransfers();
  }
  if (!text || listing.transfers.some((transfer) => transfer.file_id === text)) return listing;
  if (!search.answer || performance.now() >= search.requestTime + SEARCH_INTERVAL_MS)
    Object.assign(search, { answer: null, requestTime: performance.now() });
  search.answer ??= callApi(`v1/fleet/transfers/${encodeURIComponent(text)}`, { tenant }).then(
    ({ transfers }) => ({
      transfers,
      note: `The satellites in contact were asked for this exact ID at ${formatClockTime(new Date())}.`,
    }),
    // Status 400 means that the text is no valid file ID.
    (error) => ({
      transfers: [],
      note: error.status === 400 ? '' : `The satellites could not be asked: ${error.message}.`,
    }),
  );
  const { transfers, note } = await search.answer;
  const matches = transfers.filter((transfer) => !node || transfer.node === node);
  return {
    ...listing,
    transfers: [...matches, ...listing.transfers],
    match_count: matches.length + listing.match_count,
    note,
  };
}

function createTransferState(state, { wait_reason: waitReason, failure_reason: failureReason }) {
  const tone = state === 'acknowledged' ? 'good' : failureReason ? 'bad' : '';
  return createAnnotated(
    createStatus(formatIdentifier(state), tone),
    failureReason ?? WAIT_REASONS.get(waitReason) ?? waitReason?.replaceAll('_', ' '),
  );
}

function createTransferSource(node, { age_s: age }) {
  return createAnnotated(createNodeLink(node), age > MAX_CURRENT_AGE_SECONDS && `as of ${formatDuration(age)} ago`);
}

// `listing` is the result of findTransfers(), or { error }.
function drawTransfers(listing, allowsCommands) {
  setContent(
    'search-note',
    [
      listing.error,
      listing.note,
      listing.unlisted_count > 0 &&
        `Telemetry omits ${formatQuantity(listing.unlisted_count, 'open files')}, which only an exact file ID finds.`,
    ]
      .filter(Boolean)
      .join(' '),
  );
  const createChangeLink = (_, { node, tenant, file_id: fileId, priority }) =>
    createLink('Change…', 'prepareCommand', 'priority', { node, tenant, file_id: fileId, priority });
  drawTable('transfers', {
    columns: [
      makeTextColumn(
        'File',
        (row) => row.name,
        (name, row) => createAnnotated(name, name !== row.file_id && row.file_id),
      ),
      makeTextColumn('Tenant', (row) => row.tenant),
      makeTextColumn('Satellite', (row) => row.node, createTransferSource),
      makeTextColumn('State', (row) => row.state, createTransferState),
      makeTextColumn('Priority', (row) => row.priority),
      makeNumberColumn('Size', (row) => row.size_bytes, formatBytes),
      makeMeterColumn('Sent', (row) => computeRatio(row.sent_bytes, row.size_bytes)),
      makeNumberColumn('Accepted', (row) => Date.parse(row.accepted_time), formatClockTime),
      ...(allowsCommands && !isPrinting() ? [makeNumberColumn('Command', () => 0, createChangeLink)] : []),
    ],
    rows: listing.transfers ?? [],
    noun: 'files',
    totalCount: listing.match_count,
    printedRowLimit: 10,
    emptyText: listing.error ? '' : 'No file matches.',
  });
}

function startSearch() {
  const [text, tenant, node] = ['text', 'tenant', 'node'].map((name) => getElement(`search-${name}`).value.trim());
  fileSearch = { text, tenant, node };
  setContent('search-note', 'Searching…');
  refreshNow();
}

onSubmit('search-form', startSearch);
ACTIONS.set('showFiles', (tenant, node) => {
  for (const [name, value] of Object.entries({ text: '', tenant, node })) getElement(`search-${name}`).value = value;
  startSearch();
  getElement('files').scrollIntoView();
});
