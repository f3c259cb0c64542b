// Fills the page, and refreshes it while `crossflow emulate` serves it.
const REFRESH_INTERVAL_MS = 3000;
const FRAME_INTERVAL_MS = 400;
let reportData = JSON.parse(getElement('data').textContent);
let playTimer = null;

function drawVerdicts(summary) {
  getElement('verdict').className = summary.passed ? 'passed' : 'failed';
  getElement('verdict').textContent =
    !summary.passed ? 'A promise was violated' : summary.is_finished ? 'No promise was violated' : 'No violation so far';
  fillTable('promises', [], summary.promises.map((promise) => {
    const [text, className] =
      promise.violation_count ? ['Violated', 'failed'] : promise.checked_count ? ['Kept', 'passed'] : ['Not tested', ''];
    const verdict = Object.assign(createElement('span', text), { className });
    return [verdict, promise.statement, createElement('small', formatQuantity(promise.checked_count, promise.checked_unit))];
  }));
  fillList('violations', summary.violations.slice(0, 20).map((violation) => violation.message));
}

function drawSummary(summary) {
  document.title = getElement('title').textContent = `Crossflow: ${summary.scenario}`;
  getElement('setup').textContent = [
    `${summary.command}${summary.has_payload ? '' : ' without payload'}`,
    `${summary.satellite_count} satellites, ${summary.station_count} stations`,
    `scale ${summary.scale}`, `routing ${summary.routing}`, `coding ${summary.coding}`, formatSeconds(summary.end_s),
  ].join(' · ');
  fillList('warnings', summary.warnings);
  const describeLatency = (name) => [formatSeconds(summary[`${name}_p99_s`]), `median ${formatSeconds(summary[`${name}_p50_s`])}`];
  const figures = [
    ['Efficiency', formatPercent(summary.efficiency), 'of the max-flow bound'],
    ['Goodput', formatRate(summary.goodput_mbps * 1e6), `bound ${formatRate(summary.bound_mbps * 1e6)}`],
    ['Lowest share', formatPercent(summary.min_share_ratio), summary.min_share_tenant ?? 'no 60 s backlog'],
    ['Files released', formatCount(summary.released_count), `of ${formatCount(summary.file_count)}`],
    ['Small file p99', ...describeLatency('small')],
    ['Medium file p99', ...describeLatency('medium')],
  ];
  getElement('figures').replaceChildren(...figures.map(([label, value, detail]) =>
    createElement('div', createElement('dt', label), createElement('dd', value, createElement('small', detail)))));
}

const drawFrame = () => drawMesh(reportData, +getElement('frame').value);

function drawPage() {
  const { summary, mesh, faults } = reportData;
  const [tenant, frame] = [getElement('tenant'), getElement('frame')];
  const selectedTenant = tenant.value;
  tenant.replaceChildren(new Option('All tenants', ''), ...Object.keys(reportData.tenants).map((name) => new Option(name, name)));
  tenant.value = selectedTenant;
  const followsRun = frame.max === '' || frame.value === frame.max;
  frame.max = Math.max(0, mesh.links.findLastIndex((links) => links.length > 0));
  if (followsRun) frame.value = summary.is_finished ? Math.floor(reportData.scored_s / mesh.frame_s / 2) : frame.max;

  drawSummary(summary);
  drawVerdicts(summary);
  [drawGoodput, drawTenants, drawLatencies, drawFrame].forEach((draw) => draw(reportData));
  getElement('fault-section').hidden = faults.count === 0;
  getElement('fault-summary').textContent =
    `Node faults: ${formatCount(faults.count)}${faults.count > faults.rows.length ? ` (the first ${faults.rows.length} are listed)` : ''}`;
  fillTable('faults', ['Time (s)', 'Node', 'Action', 'Duration (s)'], faults.rows);
  document.body.dataset.state = 'drawn';
  if (!summary.is_finished && location.protocol === 'http:') setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

async function refreshPage() {
  const response = await fetch('data.json').catch(() => null);
  if (!response?.ok) return fillList('warnings', ['Live updates have ended. Run "crossflow report" for the final page.']);
  reportData = await response.json();
  return drawPage();
}

function togglePlayback() {
  const frame = getElement('frame');
  clearInterval(playTimer);
  playTimer = playTimer ? null : setInterval(() => {
    frame.value = (+frame.value + 1) % (+frame.max + 1);
    drawFrame();
  }, FRAME_INTERVAL_MS);
  getElement('play').textContent = playTimer ? 'Pause' : 'Play';
}

getElement('tenant').addEventListener('change', () => drawGoodput(reportData));
getElement('frame').addEventListener('input', drawFrame);
getElement('play').addEventListener('click', togglePlayback);
drawPage();
