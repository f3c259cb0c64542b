// The search for a file.
const MAX_LISTED_TRANSFERS = 200;
const MAX_CURRENT_AGE_SECONDS = 15;
const MAX_NAMED_SATELLITES = 10;
const SEARCH_INTERVAL_MS = 5000;
const WAIT_REASONS = new Map([
  ['transmit_start', 'before its transmit window'],
  ['no_feedback', 'its peer does not answer'],
  ['no_path', 'no path to a station'],
  ['store_down', 'the store is down'],
  ['ground_silent', 'the ground does not answer'],
  ['share', "limited by the tenant's share"],
  ['other_files', "behind the tenant's more urgent or shorter files"],
  ['receipt', ''],
]);
// `answers` has the satellites' latest answer for each text that they were asked.
let fileSearch = { text: '', tenant: '', node: '', answers: new Map() };

const isUndeliverable = (transfer) => ['conflict', 'failed', 'missing'].includes(transfer.state);

const isFinal = (transfer) => ['acknowledged', 'cancelled', 'evicted', 'expired', 'lost'].includes(transfer.state);

// Returns a sentence that names the satellites that a search cannot reach, or ''.
function describeUnreachedSatellites(node) {
  const names = (snapshot?.fleet.satellites ?? [])
    .filter((satellite) => satellite.is_stale && ['', satellite.name].includes(node))
    .map((satellite) => satellite.name);
  if (names.length === 0) return '';
  const omittedCount = names.splice(MAX_NAMED_SATELLITES).length;
  return ` Out of contact, so their files may be missing: ${names.join(', ')}${omittedCount > 0 ? ` and ${omittedCount} more` : ''}.`;
}

function describeCoverage({ satellites = [], catalog_error: error, unlisted_count: unlistedCount }) {
  if (error) return `Only telemetry is listed: ${error}.`;
  const current = satellites.filter((satellite) => !satellite.is_silent || satellites.length === 1);
  const times = current.map((satellite) => satellite.complete_time);
  if (unlistedCount > 0 || times.length === 0 || times.includes(null)) return '';
  const exception = current.length < satellites.length ? ', or of the last report of a silent satellite' : '';
  return `Complete as of ${formatTimestamp(times.sort()[0])}${exception}.`;
}

// Returns { transfers, note }. An exact ID also finds a file that has left its spool.
async function askSatellites(text, tenant, node, isListingPartial) {
  // Status 400 means that the text is no valid file ID.
  const exactRequest = callApi(`v1/fleet/transfers/${encodeURIComponent(text)}`, { tenant }).catch((error) =>
    error.status === 400 ? { transfers: [] } : Promise.reject(error),
  );
  const partialRequest = callApi('v1/fleet/search', { contains: text, tenant, node, limit: MAX_LISTED_TRANSFERS });
  const results = await Promise.allSettled([exactRequest, partialRequest]);
  const [exact, parts] = results.map((result) => result.value);
  const error = results.find((result) => result.reason)?.reason;
  const isIncomplete =
    isListingPartial && parts && (parts.unlisted_count > 0 || parts.match_count > parts.transfers.length);
  return {
    transfers: [exact, parts]
      .flatMap((listing) => listing?.transfers ?? [])
      .filter((row) => !node || row.node === node),
    note: error
      ? `The satellites could not be asked: ${error.message}.`
      : `The satellites in contact were asked at ${formatClockTime(new Date())}.${isIncomplete ? ' More files match, so narrow the search.' : ''}`,
  };
}

// The listing lacks the newest files and most wait reasons, so all satellites are asked, at most every SEARCH_INTERVAL_MS.
async function findMatches({ node, answers }, text, tenant) {
  const listing = await callApi('v1/fleet/transfers', { contains: text, tenant, node, limit: MAX_LISTED_TRANSFERS });
  if (!text) {
    const note = `Telemetry omits ${formatQuantity(listing.unlisted_count, 'open files')}. A search finds them.`;
    return { ...listing, note: listing.unlisted_count > 0 && note };
  }
  if (listing.match_count >= MAX_LISTED_TRANSFERS)
    return { ...listing, note: 'More files match, so narrow the search.' };
  if (performance.now() >= (answers.get(text)?.expiryTime ?? 0)) {
    const promise = askSatellites(text, tenant, node, listing.unlisted_count > 0);
    answers.set(text, { promise, expiryTime: performance.now() + SEARCH_INTERVAL_MS });
  }
  const { transfers, note } = await answers.get(text).promise;
  // Telemetry's entry replaces an answer's, which may be older, unless that is the same transfer's final state.
  const matches = new Map();
  for (const row of [...transfers, ...listing.transfers]) {
    const key = `${row.node}/${row.tenant}/${row.file_id}`;
    const answer = matches.get(key);
    if (answer?.wait_reason && !row.wait_reason && ['queued', 'sending'].includes(row.state)) continue;
    if (!answer || !isFinal(answer) || isUndeliverable(row)) matches.set(key, row);
  }
  return {
    transfers: [...matches.values()],
    match_count: matches.size,
    note: note + describeUnreachedSatellites(node),
  };
}

// Adds the progress of the file or product whose ID is `text`, if there is one.
async function findMatchesAndProgress(search, text, tenant) {
  const listing = await findMatches(search, text, tenant);
  const owner = tenant || listing.transfers.find((row) => [row.file_id, row.product].includes(text))?.tenant;
  if (!text || !owner) return listing;
  const progress = await callApi(`v1/progress/${encodeURIComponent(text)}`, { tenant: owner }).catch(() => null);
  return { ...listing, progress };
}

// A text with a slash is a part of a name or, if no name has it, TENANT/FILE_ID.
async function findTransfers(search) {
  const listing = await findMatchesAndProgress(search, search.text, search.tenant);
  const [, tenant, fileId] = search.text.match(/^([^/]+)\/([^/]+)$/) ?? [];
  if (!tenant || listing.match_count > 0 || ![tenant, ''].includes(search.tenant)) return listing;
  return findMatchesAndProgress(search, fileId, tenant);
}

function createTransferState(state, { wait_reason: waitReason, failure_reason: failureReason }) {
  const tone = state === 'acknowledged' ? 'good' : failureReason || ['lost', 'missing'].includes(state) ? 'bad' : '';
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
  setContent('search-note', [listing.error, listing.note].filter(Boolean).join(' '));
  setContent('search-progress', listing.progress ? describeProgress(listing.progress) : describeCoverage(listing));
  const createChangeLink = (_, { node, tenant, file_id: fileId, priority, state }) =>
    isFinal({ state })
      ? ABSENT
      : createLink('Change…', 'prepareCommand', 'priority', { node, tenant, file_id: fileId, priority });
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
    rows: [...(listing.transfers ?? [])].sort((first, second) => isUndeliverable(second) - isUndeliverable(first)),
    noun: 'files',
    totalCount: listing.match_count,
    printedRowLimit: 10,
    emptyText: listing.error ? '' : 'No file matches.',
  });
}

function startSearch() {
  const [text, tenant, node] = ['text', 'tenant', 'node'].map((name) => getElement(`search-${name}`).value.trim());
  fileSearch = { text, tenant, node, answers: new Map() };
  setContent('search-note', 'Searching…');
  refreshNow();
}

onSubmit('search-form', startSearch);
ACTIONS.set('showFiles', (tenant, node) => {
  for (const [name, value] of Object.entries({ text: '', tenant, node })) getElement(`search-${name}`).value = value;
  startSearch();
  getElement('files').scrollIntoView();
});
ACTIONS.set('declareLost', async (node) => {
  if (!confirm(`Tell the tenants that the open files of ${node} are lost? They still arrive if it returns.`)) return;
  const text = await callApi(`v1/fleet/nodes/${encodeURIComponent(node)}/declare-lost`, {}, { method: 'POST' }).then(
    ({ tenants }) => `${node}: ${formatQuantity(sumValues(tenants, (row) => row.file_count), 'files')} declared lost.`,
    (error) => createStatus(`${node}: ${error.message}.`, 'bad'),
  );
  setContent('command-note', text);
  getElement('command-note').scrollIntoView({ block: 'nearest' });
  refreshNow();
});
