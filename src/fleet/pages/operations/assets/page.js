// Refreshes and draws the operations page.
const REFRESH_INTERVAL_MS = 2000;
const MAX_SUGGESTION_COUNT = 20;
let session = null;
let snapshot = null;
let refreshError = null;
let selectedNodeName = '';
let refreshNow = () => {};

async function openSession() {
  const [{ allows_commands: allowsCommands }, report] = await Promise.all([callApi('session'), callApi('v1/node')]);
  return { allowsCommands, groundName: report.name };
}

async function fetchSnapshot() {
  const name = selectedNodeName;
  // A mistyped name fails only its own part of the page.
  const describeError = (error) => ({
    name,
    error: `${formatIdentifier(error.message.charAt(0))}${error.message.slice(1)}.`,
  });
  const [{ nodes }, { links }, { tenants }, commands, rollouts, transfers, selectedNode] =
    await Promise.all([
      callApi('v1/fleet/nodes'),
      callApi('v1/fleet/links'),
      callApi('v1/fleet/tenants'),
      fetchCommands(),
      fetchRollouts(),
      findTransfers(fileSearch).catch(describeError),
      name ? callApi(`v1/fleet/nodes/${encodeURIComponent(name)}`).catch(describeError) : null,
    ]);
  for (const node of nodes) node.isSelected = node.name === name;
  return {
    fleet: describeFleet(nodes, links),
    tenants,
    commands,
    rollouts,
    transfers,
    selectedNode,
    time: new Date(),
  };
}

function drawConnectionState() {
  document.body.classList.toggle('outdated', Boolean(refreshError && snapshot));
  const isRetrying = refreshError && refreshError.status !== STATUS_UNAUTHORIZED;
  if (isRetrying) setBadge('health', 'No connection', 'bad');
  const age = snapshot ? ` The page shows the fleet at ${formatClockTime(snapshot.time)}.` : '';
  fillList(
    'warnings',
    refreshError ? [`Cannot refresh: ${refreshError.message}.${isRetrying ? `${age} It keeps retrying.` : ''}`] : [],
  );
}

function drawPage() {
  if (!snapshot) return;
  const { fleet, tenants, commands, transfers, selectedNode, time } = snapshot;
  getElement('fleet').hidden = false;
  setContent(
    'setup',
    `Seen from ${session.groundName} at ${formatClockTime(time)} · ${session.allowsCommands ? 'commands enabled' : 'read-only'}`,
  );
  drawFleetFigures(fleet, tenants);
  drawProblems(fleet);
  drawNetwork(fleet);
  drawNodeDetails(selectedNode, session.allowsCommands);
  drawSpools(fleet);
  drawDownlinks();
  drawTenants(tenants, fleet);
  drawRollout(fleet);
  drawUsage();
  drawTransfers(transfers, session.allowsCommands);
  drawCommands(commands, session.allowsCommands);
  drawRollouts(snapshot.rollouts, session.allowsCommands);
  drawConnectionState();
  document.body.dataset.state = 'drawn';
}

async function refreshPage() {
  await waitForToken();
  const nextRequest = new Promise((resolve) => (refreshNow = resolve));
  // The server may have restarted with other options.
  if (!session || refreshError) session = await openSession();
  const previousNodeName = snapshot?.selectedNode?.name;
  snapshot = await fetchSnapshot();
  refreshUsage();
  refreshError = null;
  recordDownlinks(snapshot.fleet);
  drawPage();
  if (snapshot.selectedNode && snapshot.selectedNode.name !== previousNodeName)
    getElement('node-section').scrollIntoView({ block: 'nearest' });
  await Promise.race([nextRequest, waitFor(REFRESH_INTERVAL_MS)]);
  return true;
}

function selectNode(name) {
  selectedNodeName = name;
  refreshNow();
}

// A list of 6,000 suggestions would slow typing, so only the first matches are offered.
function suggestNames({ target: { list, value } }) {
  if (!list || !snapshot) return;
  const names =
    list.id === 'node-names'
      ? snapshot.fleet.nodes.map((node) => node.name)
      : snapshot.tenants.map((row) => row.tenant);
  setContent(
    list.id,
    ...names
      .filter((name) => name.includes(value))
      .slice(0, MAX_SUGGESTION_COUNT)
      .map((name) => new Option(name)),
  );
}

ACTIONS.set('selectNode', selectNode);
onSubmit('node-form', () => selectNode(getElement('node-name').value.trim()));
getElement('mesh').addEventListener('click', (event) => selectNode(findPointedNode(event)?.name ?? ''));
for (const type of ['focusin', 'input']) document.addEventListener(type, suggestNames);
redrawOnDisplayChange(drawPage);
refreshUntilDone(refreshPage, (error) => {
  refreshError = error;
  if (error.status === STATUS_UNAUTHORIZED) {
    sessionStorage.removeItem('token');
    snapshot = null;
  }
  drawConnectionState();
});
