// The goodput, tenant and latency charts.
const COLORS = { measured: '#1f6feb', bound: '#8b96a7', small: '#12925a', medium: '#1f6feb', large: '#c9620a' };
Object.assign(Chart.defaults, { animation: false, maintainAspectRatio: false, borderColor: '#edf0f4' });
Chart.defaults.font.family = 'Inter, system-ui, sans-serif';
Chart.defaults.elements.point.radius = 0;
Chart.defaults.elements.line.borderWidth = 2;
Chart.defaults.plugins.legend.labels.boxWidth = 12;

const makeDataset = (label, color, data) => ({ label, data, borderColor: color, backgroundColor: color });

function drawChart(id, type, data, xScale, formatValue) {
  const chart = Chart.getChart(id);
  if (chart) {
    chart.data = data;
    return chart.update();
  }
  const tooltip = { callbacks: { label: (item) => `${item.dataset.label}: ${formatValue(item.parsed.y)}` } };
  const scales = { x: xScale, y: { beginAtZero: true, ticks: { maxTicksLimit: 6, callback: formatValue } } };
  const interaction = { mode: xScale.type === 'logarithmic' ? 'nearest' : 'index', intersect: false };
  return new Chart(id, { type, data, options: { scales, interaction, plugins: { tooltip } } });
}

function drawGoodput(data) {
  const tenant = getElement('tenant').value;
  const selected = tenant ? [data.tenants[tenant]] : Object.values(data.tenants);
  const getPoints = (column) => (selected[0]?.[column] ?? []).map((_, index) => {
    const start = index * data.bucket_s;
    const bytes = selected.reduce((sum, series) => sum + series[column][index], 0);
    return { x: start, y: (8 * bytes) / Math.min(data.bucket_s, data.scored_s - start) };
  });
  const datasets = [
    makeDataset('Goodput', COLORS.measured, getPoints('decoded_bytes')),
    makeDataset(tenant ? 'Bargained share' : 'Max-flow bound', COLORS.bound, getPoints('share_bytes')),
  ];
  const ticks = { callback: formatSeconds, includeBounds: false };
  drawChart('goodput', 'line', { datasets }, { type: 'linear', bounds: 'data', ticks }, formatRate);
}

function drawTenants(data) {
  const getRates = (column) =>
    Object.values(data.tenants).map((series) => (8 * series[column].reduce((sum, bytes) => sum + bytes)) / data.scored_s);
  const datasets = [
    makeDataset('Goodput', COLORS.measured, getRates('decoded_bytes')),
    makeDataset('Bargained share', COLORS.bound, getRates('share_bytes')),
  ];
  drawChart('tenants', 'bar', { labels: Object.keys(data.tenants), datasets }, { grid: { display: false } }, formatRate);
}

function drawLatencies(data) {
  const datasets = ['small', 'medium', 'large'].filter((name) => data.latencies[name]).map((name) => {
    const points = data.latencies[name].map(([seconds, fraction]) => ({ x: Math.max(seconds, 1e-3), y: fraction }));
    const label = formatQuantity(data.summary[`${name}_file_count`], `${name} files`);
    return { ...makeDataset(label, COLORS[name], [{ x: points[0].x, y: 0 }, ...points]), stepped: true };
  });
  const formatTick = (seconds) => (/^[13]e/.test(seconds.toExponential(0)) ? formatSeconds(seconds) : null);
  drawChart('latency', 'line', { datasets }, { type: 'logarithmic', ticks: { callback: formatTick } }, formatPercent);
}
