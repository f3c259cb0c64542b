// The command form, and the list of commands. The page's server signs each command.
const MIN_LISTED_FINAL_COMMANDS = 50;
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
  ['set', (fields) => `Restart the node on ${describeScope(fields)} with these settings?\n\n${fields.settings}`],
  ['activate', (fields) => `Restart the node on ${describeScope(fields)} with the software ${fields.upload}?`],
  ['roll-back', (fields) => `Replace the software ${fields.upload} on ${describeScope(fields)} with the previous one?`],
  ['remove-upload', (fields) => `Delete ${fields.upload} from ${describeScope(fields)}?`],
]);
const describeScope = ({ node, domain }) => node ?? (domain ? `the satellites of ${domain}` : 'all satellites');
const REVERSIBLE_FILE_ACTIONS = ['pause', 'resume', 'priority'];
const COMMAND_KEY_PREFIX = 'command:';
const LEDGER_NOTES = new Map([
  ['cancelled', 'The ledger has cancelled this ID, so no satellite can deliver it'],
  ['released', 'This ID has already been released, which a cancellation cannot undo'],
]);
const UNCONFIRMED_NOTE = 'it is not in both the catalog and a store, so a restart or a restore can lose it';
const DOUBLE_PRESS_INTERVAL_MS = 500;
let previousEnterTime = -Infinity;
let listedCommands = [];

// Returns every pending command, oldest first, and then the newest final ones. The API omits final commands first.
async function fetchCommands() {
  const isPending = (command) => command.finished_time === null;
  for (let limit = listedCommands.filter(isPending).length + MIN_LISTED_FINAL_COMMANDS; ; limit *= 4) {
    const { commands } = await callApi('v1/fleet/commands', { limit });
    const pending = commands.filter(isPending).reverse();
    if (pending.length < limit) return [...pending, ...commands.filter((command) => !isPending(command))];
  }
}

// After another command for the same resource, a repeated command is a new command and no retry.
function getChangedResource(action, fields) {
  if (action === 'set') return JSON.stringify([fields.node]);
  if (action === 'activate' || action === 'roll-back') return 'software';
  return REVERSIBLE_FILE_ACTIONS.includes(action) ? JSON.stringify([fields.tenant, fields.file_id]) : null;
}

function removeSupersededKeys(currentStorageKey, resource) {
  for (const storageKey of Object.keys(sessionStorage)) {
    if (!storageKey.startsWith(COMMAND_KEY_PREFIX) || storageKey === currentStorageKey) continue;
    const [action, fields] = JSON.parse(storageKey.slice(COMMAND_KEY_PREFIX.length));
    if (getChangedResource(action, fields) === resource) sessionStorage.removeItem(storageKey);
  }
}

// A command keeps its key, also across a reload, until the ground node has confirmed it. So a retry cannot run it twice.
async function submitCommand(action, fields, file) {
  const storageKey = COMMAND_KEY_PREFIX + JSON.stringify([action, fields]);
  const drawKey = () => crypto.getRandomValues(new BigUint64Array(2)).join('-');
  const key = sessionStorage.getItem(storageKey) ?? drawKey();
  const resource = getChangedResource(action, fields);
  if (resource) removeSupersededKeys(storageKey, resource);
  sessionStorage.setItem(storageKey, key);
  const unconfirmedKey = `unconfirmed:${key}`;
  const unconfirmedId = sessionStorage.getItem(unconfirmedKey);
  sessionStorage.removeItem(unconfirmedKey);
  const command = await postCommand(`commands/${action}`, { ...fields, idempotency_key: key }, file);
  if (!command) return;
  if (isUnconfirmed(command)) {
    sessionStorage.setItem(unconfirmedKey, command.id);
    return;
  }
  sessionStorage.removeItem(storageKey);
  // The page has already reported that command, and it has finished since, so this submission is a new command.
  if (command.id === unconfirmedId && command.finished_time !== null) await submitCommand(action, fields, file);
}

function createCommandResult(command, allowsCommands) {
  if (command.finished_time === null) {
    const progress =
      command.size_bytes === null
        ? ''
        : `${formatBytes(command.uploaded_bytes)} of ${formatBytes(command.size_bytes)} `;
    const isWithdrawable = allowsCommands && !/^(cancel|discard) /.test(command.description);
    return createElement('span', progress, isWithdrawable ? createLink('Withdraw', 'withdrawCommand', command.id) : '');
  }
  const text = command.error?.message ?? command.output ?? ABSENT;
  return command.error || text.length <= MAX_INLINE_OUTPUT_LENGTH
    ? text
    : createLink('Show the output', 'showOutput', command.id);
}

const isUnconfirmed = (command) => command.finished_time === null && command.is_confirmed === false;

function createCommandState(state, command) {
  return isUnconfirmed(command)
    ? createAnnotated(createStatus('Not confirmed', 'warning'), UNCONFIRMED_NOTE)
    : createStatus(formatIdentifier(command.is_held ? 'held' : state), COMMAND_TONES.get(state));
}

function drawCommands(commands, allowsCommands) {
  listedCommands = commands;
  [getElement('command-form').hidden, getElement('read-only-note').hidden] = [!allowsCommands, allowsCommands];
  drawCommandTable('commands', commands, allowsCommands, 'pending or recent commands');
}

function drawCommandTable(id, commands, allowsCommands, noun) {
  drawTable(id, {
    columns: [
      makeTextColumn(
        'Command',
        (row) => row.description,
        (text, row) => createAnnotated(text, row.id),
      ),
      makeTextColumn('Satellite', (row) => row.node, createNodeLink),
      makeTextColumn('State', (row) => row.state, createCommandState),
      makeTextColumn(
        'Result',
        (row) => row.output,
        (_, row) => createAnnotated(createCommandResult(row, allowsCommands), LEDGER_NOTES.get(row.ledger_outcome)),
      ),
      makeTextColumn('Signed by', (row) => row.signer),
      makeNumberColumn('Issued', (row) => Date.parse(row.issue_time), formatClockTime),
    ],
    rows: commands,
    noun,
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
  const { scope } = getElement('command-form').elements;
  for (const label of document.querySelectorAll('[data-scope]'))
    label.hidden = label.control.disabled = label.dataset.scope !== (scope.disabled ? 'node' : scope.value);
}

// A JSON string is also a TOML string.
function makeWatchFields({ watch, path, tenant, completion, priority, move, ...scopeFields }) {
  const keys = Object.entries({ directory: path, tenant, completion, priority, move: move === 'true' });
  const text = keys.map(([key, value]) => `${key}=${JSON.stringify(value)}`).join(',');
  return { ...scopeFields, settings: `watches.${watch}={${text}}` };
}

// Returns the command, or null if the request has failed.
async function postCommand(path, parameters, body) {
  getElement('command-submit').disabled = true;
  setContent('command-note', 'Sending…');
  try {
    // An upload may take any time.
    const command = await callApi(path, parameters, { method: 'POST', body, signal: null });
    const rolloutId = command.counts ? command.id : command.is_held && command.rollout_id;
    setContent(
      'command-note',
      isUnconfirmed(command)
        ? createStatus(`Command ${command.id} for ${command.node} is not confirmed: ${UNCONFIRMED_NOTE}.`, 'bad')
        : rolloutId
          ? `The list shows the state of rollout ${rolloutId}.`
          : `The ground node has recorded command ${command.id} for ${command.node}, issued at ${formatClockTime(command.issue_time)}. The list shows its state.`,
    );
    return command;
  } catch (error) {
    const isRefused = error.status < 500 || error.message.startsWith('the command was not issued');
    const text = isRefused
      ? `Refused: ${error.message}.`
      : `The outcome is unknown: ${error.message}. You can repeat it in this tab: it takes effect at most once.`;
    setContent('command-note', createStatus(text, 'bad'));
    return null;
  } finally {
    getElement('command-submit').disabled = false;
    refreshNow();
  }
}

// The second click of a double click can come after the first command has been recorded.
getElement('command-submit').addEventListener('click', (event) => event.detail > 1 && event.preventDefault());
// By then, another command's row can also be under the pointer.
getElement('commands').addEventListener('click', (event) => {
  if (event.detail > 1 && event.target.closest('[data-action=withdrawCommand]')) event.stopPropagation();
});
getElement('command-form').addEventListener('keydown', (event) => {
  if (event.key !== 'Enter' || event.target.matches('textarea, select')) return;
  if (event.repeat || event.timeStamp - previousEnterTime < DOUBLE_PRESS_INTERVAL_MS) event.preventDefault();
  previousEnterTime = event.timeStamp;
});

onSubmit('command-form', () => {
  let action = getElement('command-action').value;
  let fields = Object.fromEntries(
    [...new FormData(getElement('command-form'))].map(([name, value]) => [name, value.trim()]),
  );
  if (action === 'watch') [action, fields] = ['set', makeWatchFields(fields)];
  if (CONFIRMATIONS.has(action) && !confirm(CONFIRMATIONS.get(action)(fields))) return;
  const file = action === 'upload' ? getElement('upload-file').files[0] : undefined;
  submitCommand(action, { ...fields, name: file?.name ?? '' }, file);
});

ACTIONS.set('withdrawCommand', (id) => postCommand(`v1/fleet/commands/${encodeURIComponent(id)}/withdraw`));
ACTIONS.set('showOutput', (id) => {
  getElement('command-output').hidden = false;
  const commands = [...listedCommands, ...snapshot.rollouts.flatMap((rollout) => rollout.commands ?? [])];
  setContent('command-output', commands.find((command) => command.id === id).output);
  getElement('command-output').scrollIntoView({ block: 'nearest' });
});
ACTIONS.set('prepareCommand', (action, fields) => {
  getElement('command-action').value = action;
  getElement('command-form').elements.scope.value = 'node';
  for (const [name, value] of Object.entries(fields)) getElement('command-form').elements[name].value = value;
  showCommandFields();
  getElement('command-action').focus();
});
getElement('command-form').addEventListener('change', showCommandFields);
showCommandFields();
