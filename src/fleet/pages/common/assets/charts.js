// Line charts with labeled axes, marked intervals and events. The legend is HTML, and a series that the user has hidden
// there stays hidden when the data changes.
const MAX_EVENT_LINE_COUNT = 20;
// Keeps a chart without traffic from showing fractions of a byte.
const MIN_VALUE_RANGE = 1000;
const chartStates = new Map();

Object.assign(Chart.defaults, {
  animation: false,
  maintainAspectRatio: false,
  devicePixelRatio: Math.max(2, devicePixelRatio),
});
Object.assign(Chart.defaults.font, { family: FONT_FAMILY, size: 11.5 });

// `shape` is "line", "dashed", "band", or else a character.
function createSwatch(shape, color) {
  const swatch = shape.length > 1 ? createElement(`i.${shape}`) : createElement('i', shape);
  swatch.style.color = `var(--${color})`;
  return swatch;
}

const createLegendItem = (shape, color, label) => createElement('span', createSwatch(shape, color), label);

const MARK_PLUGIN = {
  id: 'marks',
  beforeDatasetsDraw({ canvas, ctx: context, chartArea: area, scales }) {
    const { bands = [], events = [] } = chartStates.get(canvas.id).chart;
    const getX = (value) => Math.min(area.right, Math.max(area.left, scales.x.getPixelForValue(value)));
    context.save();
    context.globalAlpha = 0.13;
    for (const { start, end, color } of bands) {
      context.fillStyle = getColor(color);
      context.fillRect(getX(start), area.top, getX(end) - getX(start), area.height);
    }
    context.fillStyle = getColor('bad');
    for (const x of events.map((event) => getX(event.x))) {
      context.globalAlpha = 0.5;
      if (events.length <= MAX_EVENT_LINE_COUNT) context.fillRect(x - 0.5, area.top, 1, area.height);
      context.globalAlpha = 1;
      context.fill(new Path2D(`M${x} ${area.top} l-4.5 -8 h9 z`));
    }
    context.restore();
  },
};

function makeScale({ title, format, ticks, ...options }) {
  const color = getColor('muted');
  return {
    type: 'linear',
    title: { display: true, text: title, color },
    ticks: {
      color,
      maxTicksLimit: 7,
      maxRotation: 0,
      autoSkipPadding: 12,
      includeBounds: false,
      callback: (value) => format(value),
      ...ticks,
    },
    grid: { color: getColor('grid'), borderColor: getColor('border') },
    ...options,
  };
}

function makeDataset({ label, color, points, isDashed, isFilled }, hiddenLabels) {
  return {
    label,
    data: points,
    hidden: hiddenLabels.has(label),
    borderColor: getColor(color),
    backgroundColor: `${getColor(color)}22`,
    borderWidth: isDashed ? 1.5 : 2,
    borderDash: isDashed ? [4, 3] : [],
    borderJoinStyle: 'round',
    pointRadius: points.length === 1 ? 3 : 0,
    clip: 4,
    fill: Boolean(isFilled),
  };
}

// Draws on the canvas `id`, and fills the element `id`-legend. `chart` has:
// - series: [{ label, note, color, points, isDashed, isFilled }];
// - x and y: { title, format }, and any further options of a Chart.js scale;
// - optionally bands: [{ start, end, color, label }], and events: [{ x, text }] with their `eventLabel`.
function drawChart(id, chart) {
  const { series, x, y, bands = [], events = [] } = chart;
  const hiddenLabels = chartStates.get(id)?.hiddenLabels ?? new Set();
  chartStates.set(id, { chart, hiddenLabels });
  setContent(
    `${id}-legend`,
    ...series.map(({ label, note, color, isDashed }) =>
      setAttributes(
        createActionButton(
          'button',
          [createSwatch(isDashed ? 'dashed' : 'line', color), note ? `${label} (${note})` : label],
          'toggleSeries',
          id,
          label,
        ),
        { 'aria-pressed': !hiddenLabels.has(label) },
      ),
    ),
    ...bands.map(({ color, label }) => createLegendItem('band', color, label)),
    ...(events.length > 0 ? [createLegendItem('▼', 'bad', chart.eventLabel)] : []),
  );

  const callbacks = {
    title: ([item]) => x.format(item.parsed.x),
    label: (item) => `${item.dataset.label}: ${y.format(item.parsed.y)}`,
    footer: ([item]) =>
      events
        .filter((event) => Math.abs(item.chart.scales.x.getPixelForValue(event.x) - item.element.x) < 12)
        .slice(0, 5)
        .map((event) => event.text),
  };
  const configuration = {
    data: { datasets: series.map((entry) => makeDataset(entry, hiddenLabels)) },
    options: {
      layout: { padding: { top: 9, right: 4 } },
      scales: { x: makeScale(x), y: makeScale({ min: 0, suggestedMax: MIN_VALUE_RANGE, ...y }) },
      interaction: { mode: 'nearest', axis: 'x', intersect: false },
      plugins: { legend: { display: false }, tooltip: { callbacks } },
    },
  };
  const existing = Chart.getChart(id);
  if (existing) Object.assign(existing, configuration).update();
  else new Chart(id, { type: 'line', plugins: [MARK_PLUGIN], ...configuration });
}

ACTIONS.set('toggleSeries', (id, label) => {
  const { chart, hiddenLabels } = chartStates.get(id);
  if (!hiddenLabels.delete(label)) hiddenLabels.add(label);
  drawChart(id, chart);
});
