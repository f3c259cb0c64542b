// The command form, and the list of commands. The page's server signs each command.
const MAX_LISTED_COMMANDS = 50;
const MAX_INLINE_OUTPUT_LENGTH = 120;
const COMMAND_TONES = new Map([
  ['succeeded', 'good'],
  ['failed', 'bad'],
  ['expired', 'warning'],
  ['withdrawn', 'muted'],
]);
const CONFIRMATIONS = new Map([
  [
    'cancel',
    (fields) =>
      `Cancel ${fields.tenant}/${fields.file_id}? ${fields.node} deletes its copy, and the file is never delivered.`,
  ],
  ['set', (fields) => `Restart the node on ${fields.node} with these settings?\n\n${fields.settings}`],
]);
let listedCommands = [];

function createCommandResult(command, allowsCommands) {
  if (command.finished_time === null) {
    const progress =
      command.size_bytes === null
        ? ''
        : `${formatBytes(command.uploaded_bytes)} of ${formatBytes(command.size_bytes)} `;
    return createElement('span', progress, allowsCommands ? createLink('Withdraw', 'withdrawCommand', command.id) : '');
  }
  const text = command.error?.message ?? command.output ?? ABSENT;
  return command.error || text.length <= MAX_INLINE_OUTPUT_LENGTH
    ? text
    : createLink('Show the output', 'showOutput', command.id);
}

function drawCommands(commands, allowsCommands) {
  listedCommands = commands;
  [getElement('command-form').hidden, getElement('read-only-note').hidden] = [!allowsCommands, allowsCommands];
  drawTable('commands', {
    columns: [
      makeTextColumn(
        'Command',
        (row) => row.description,
        (text, row) => createAnnotated(text, row.id),
      ),
      makeTextColumn('Satellite', (row) => row.node, createNodeLink),
      makeTextColumn(
        'State',
        (row) => row.state,
        (state) => createStatus(formatIdentifier(state), COMMAND_TONES.get(state)),
      ),
      makeTextColumn(
        'Result',
        (row) => row.output,
        (_, row) => createCommandResult(row, allowsCommands),
      ),
      makeTextColumn('Signed by', (row) => row.signer),
      makeNumberColumn('Issued', (row) => Date.parse(row.issue_time), formatClockTime),
    ],
    rows: commands,
    noun: 'recent commands',
    emptyText: 'This ground node has no command.',
  });
}

// Hidden fields are disabled, so that they are neither validated nor sent.
function showCommandFields() {
  for (const label of document.querySelectorAll('[data-commands]')) {
    label.hidden = label.control.disabled = !label.dataset.commands
      .split(' ')
      .includes(getElement('command-action').value);
  }
}

async function postCommand(path, parameters, body) {
  getElement('command-submit').disabled = true;
  setContent('command-note', 'Sending…');
  try {
    // An upload may take any time.
    const command = await callApi(path, parameters, { method: 'POST', body, signal: null });
    setContent(
      'command-note',
      `The ground node has recorded command ${command.id} for ${command.node}. The list shows its state.`,
    );
  } catch (error) {
    const isRefused = error.status < 500;
    const text = isRefused
      ? `Refused: ${error.message}.`
      : `The outcome is unknown: ${error.message}. Check the list before you repeat it.`;
    setContent('command-note', createStatus(text, 'bad'));
  }
  getElement('command-submit').disabled = false;
  refreshNow();
}

// The second click of a double click can come after the first command has been recorded.
getElement('command-submit').addEventListener('click', (event) => event.detail > 1 && event.preventDefault());

onSubmit('command-form', () => {
  const action = getElement('command-action').value;
  const fields = Object.fromEntries(
    [...new FormData(getElement('command-form'))].map(([name, value]) => [name, value.trim()]),
  );
  if (CONFIRMATIONS.has(action) && !confirm(CONFIRMATIONS.get(action)(fields))) return;
  const file = action === 'upload' ? getElement('upload-file').files[0] : undefined;
  postCommand(`commands/${action}`, { ...fields, name: file?.name ?? '' }, file);
});

ACTIONS.set('withdrawCommand', (id) => postCommand(`v1/fleet/commands/${encodeURIComponent(id)}/withdraw`));
ACTIONS.set('showOutput', (id) => {
  getElement('command-output').hidden = false;
  setContent('command-output', listedCommands.find((command) => command.id === id).output);
  getElement('command-output').scrollIntoView({ block: 'nearest' });
});
ACTIONS.set('prepareCommand', (action, fields) => {
  getElement('command-action').value = action;
  for (const [name, value] of Object.entries(fields)) getElement('command-form').elements[name].value = value;
  showCommandFields();
  getElement('command-action').focus();
});
getElement('command-action').addEventListener('change', showCommandFields);
showCommandFields();
