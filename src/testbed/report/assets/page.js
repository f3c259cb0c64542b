// Fills the page, and refreshes it while `crossflow emulate` serves it.
const PLAYBACK_INTERVAL_MS = 400;
let currentRun = decodeRun(JSON.parse(getElement('data').textContent));
const isLivePage = currentRun.is_running;
let refreshError = null;
let playbackTimer = null;
// The frame that the user has chosen, as { run, index }. It keeps its own data once a growing run merges its frames.
let selectedFrame = null;

const getLastFrameIndex = ({ mesh }) =>
  Math.max(
    0,
    mesh.frames.findLastIndex((frame) => frame.links.length + frame.faults.length > 0),
  );

// A live page follows the run. Otherwise, the first fault or else the middle of the scored time is of most interest.
function getDefaultFrameIndex(run) {
  const time = run.is_running
    ? Infinity
    : (run.user_files[0]?.start_s ?? run.faults[0]?.at_s ?? Math.min(run.scored_s, run.summary.end_s) / 2);
  return Math.min(getLastFrameIndex(run), Math.floor(Math.max(0, time) / run.mesh.frame_s));
}

function drawNetwork() {
  if (selectedFrame?.run.mesh.frame_s === currentRun.mesh.frame_s) selectedFrame.run = currentRun;
  const { run, index } = selectedFrame ?? { run: currentRun, index: getDefaultFrameIndex(currentRun) };
  getElement('frame').max = currentRun.is_running ? getLastFrameIndex(currentRun) : currentRun.mesh.frames.length - 1;
  getElement('frame').value = Math.floor((index * run.mesh.frame_s) / currentRun.mesh.frame_s);
  getElement('follow').hidden = !currentRun.is_running || !selectedFrame;
  drawFrame(run, index);
}

function selectFrame(index) {
  selectedFrame = { run: currentRun, index: Math.min(index, currentRun.mesh.frames.length - 1) };
  drawNetwork();
}

function drawStatus() {
  const { summary, abort_reason: abortReason } = currentRun;
  setBadge(
    'verdict',
    ...(refreshError && summary.passed ? ['No connection: verdict unknown', 'warning'] : getVerdict(currentRun)),
  );
  fillList(
    'warnings',
    [
      refreshError &&
        `The page shows the run at ${formatTime(summary.end_s)}, because ${refreshError.message}. It keeps retrying.`,
      abortReason &&
        `The run was aborted: ${abortReason}. The page shows its last record, at ${formatTime(summary.end_s)}.`,
      isLivePage &&
        !currentRun.is_running &&
        !abortReason &&
        `The run has ended at ${formatTime(summary.end_s)}. This is its final record.`,
      ...summary.warnings.map((text) => `Warning: ${text}`),
    ].filter(Boolean),
  );
}

function drawPage() {
  const { summary } = currentRun;
  document.title = `Crossflow: ${summary.scenario}`;
  setContent('title', summary.scenario);
  setContent('setup', describeSetup(currentRun).join(' · '));
  getElement('unit-control').hidden = summary.scale === 1 && (currentRun.other?.summary.scale ?? 1) === 1;
  drawStatus();
  for (const draw of [drawRunFigures, drawComparison, drawPromises, drawDelays, drawTenants, drawFaults])
    draw(currentRun);
  drawNetwork();
  document.body.dataset.state = 'drawn';
}

async function refreshPage() {
  currentRun = decodeRun(await fetchJson('data.json')); // The server delays its response.
  refreshError = null;
  drawPage();
  return currentRun.is_running;
}

function setPlayback(isPlaying) {
  const slider = getElement('frame');
  clearInterval(playbackTimer);
  playbackTimer = isPlaying
    ? setInterval(() => selectFrame((+slider.value + 1) % (+slider.max + 1)), PLAYBACK_INTERVAL_MS)
    : null;
  setContent('play', isPlaying ? 'Pause' : 'Play');
}

ACTIONS.set('togglePlayback', () => setPlayback(!playbackTimer));
ACTIONS.set('followRun', () => {
  setPlayback(false);
  selectedFrame = null;
  drawNetwork();
});
ACTIONS.set('showTime', (seconds) => {
  selectFrame(Math.floor(Math.max(0, seconds) / currentRun.mesh.frame_s));
  getElement('mesh').scrollIntoView({ block: 'center' });
});
ACTIONS.set('selectTenant', (name) => {
  getElement('tenant').value = name;
  drawTenants(currentRun);
  getElement('delivery').scrollIntoView();
});
getElement('tenant').addEventListener('change', () => drawTenants(currentRun));
getElement('units').addEventListener('change', drawPage);
getElement('frame').addEventListener('input', (event) => selectFrame(+event.target.value));
redrawOnDisplayChange(drawPage);
drawPage();
if (isLivePage) {
  refreshUntilDone(refreshPage, (error) => {
    refreshError = error;
    drawStatus();
  });
}
