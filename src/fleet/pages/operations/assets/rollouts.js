// The list of rollouts.
const ROLLOUT_TONES = new Map([
  ['succeeded', 'good'],
  ['failed', 'bad'],
  ['stopped', 'bad'],
]);
let selectedRolloutId = null;

// Only the selected rollout has its commands.
async function fetchRollouts() {
  const { rollouts } = await callApi('v1/fleet/rollouts');
  const addCommands = (row) => (row.id === selectedRolloutId ? callApi(`v1/fleet/rollouts/${row.id}`) : row);
  return Promise.all(rollouts.map(addCommands));
}

function drawRollouts(rollouts, allowsCommands) {
  const formatCounts = (row) =>
    Object.entries(row.counts)
      .filter(([, count]) => count > 0)
      .map(([name, count]) => `${count} ${name}`)
      .join(', ');
  getElement('rollout-section').hidden = rollouts.length === 0;
  drawTable('rollouts', {
    columns: [
      makeTextColumn(
        'Rollout',
        (row) => row.description,
        (text, row) => createAnnotated(text, row.id),
      ),
      makeTextColumn(
        'State',
        (row) => row.state,
        (state, row) =>
          createAnnotated(createStatus(formatIdentifier(state), ROLLOUT_TONES.get(state)), row.stop_reason),
      ),
      makeTextColumn('Satellites', formatCounts, (text, row) => createLink(text, 'selectRollout', row.id)),
      makeTextColumn('Signed by', (row) => row.signer),
      makeNumberColumn('Issued', (row) => Date.parse(row.issue_time), formatClockTime),
      makeTextColumn(
        'Action',
        (row) => row.state,
        (state, row) => (allowsCommands && state === 'running' ? createLink('Stop', 'stopRollout', row.id) : ABSENT),
      ),
    ],
    rows: rollouts,
    noun: 'rollouts',
    emptyText: '',
  });
  const commands = rollouts.find((row) => row.commands)?.commands;
  getElement('rollout-commands').hidden = !commands;
  if (commands) drawCommandTable('rollout-commands', commands, allowsCommands, 'commands of the rollout');
}

ACTIONS.set('selectRollout', (id) => {
  selectedRolloutId = id === selectedRolloutId ? null : id;
  refreshNow();
});
ACTIONS.set('stopRollout', (id) => {
  if (confirm('Stop this rollout? Satellites that have not yet confirmed the change do not keep it.'))
    postCommand(`v1/fleet/rollouts/${encodeURIComponent(id)}/stop`);
});
