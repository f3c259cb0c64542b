// The table that compares the run with another.
// Smaller relative changes are not colored.
const MIN_NOTABLE_CHANGE = 0.01;
// The keys of summary.json that describeSetup() omits. Null selects the default.
const PROTOCOL_OPTIONS = ['generation_size', 'path_count', 'round_period_ms', 'poll_interval_ms'];

// Each measure has `getValue(run)`, `format(value, run)`, and the `sign` of a change for the better.
function listMeasures(run) {
  const makeMeasure = (label, getValue, format, sign) => ({ label, getValue, format, sign });
  const classes = FILE_CLASSES.filter(({ key }) => run.fleet.classes[key] || run.other.fleet.classes[key]);
  return [
    makeMeasure('Efficiency', (entry) => entry.summary.efficiency, formatPercent, 1),
    makeMeasure('Goodput', (entry) => getGoodput(entry, entry.fleet), formatRate, 1),
    makeMeasure('Max-flow bound', (entry) => getShare(entry, entry.fleet), formatRate, 0),
    makeMeasure('Lowest share', (entry) => entry.summary.min_share_ratio, formatPercent, 1),
    makeMeasure('Files submitted', (entry) => entry.fleet.file_count, formatCount, 0),
    makeMeasure('Files released', (entry) => entry.fleet.released_count, formatCount, 1),
    makeMeasure('Backlog at the end', (entry) => getFinalBacklog(entry, entry.fleet), formatBytes, -1),
    ...classes.flatMap(({ key, label }) =>
      [
        ['p50', 'median'],
        ['p99', 'p99'],
      ].map(([percentile, name]) => {
        const getPercentile = (entry) => entry.fleet.classes[key]?.[percentile];
        // Two lower bounds say nothing about the change.
        const getExactValue = (entry) => (getPercentile(entry)?.[1] ? getPercentile(entry)[0] : null);
        return makeMeasure(
          `${label} file latency, ${name}`,
          getExactValue,
          (_, entry) => formatPercentile(getPercentile(entry)),
          -1,
        );
      }),
    ),
    makeMeasure('Violations', (entry) => entry.summary.violation_count, formatCount, -1),
  ];
}

function createChange({ getValue, format, sign }, run) {
  const [value, otherValue] = [getValue(run), getValue(run.other)];
  if (isAbsent(value) || isAbsent(otherValue)) return ABSENT;
  const difference = Math.abs(value - otherValue);
  const change = difference / otherValue;
  if (difference === 0 || formatPercent(change) === '0%') return createStatus('none', 'muted');
  const text =
    format === formatPercent
      ? `${+(100 * difference).toFixed(1)} points`
      : otherValue === 0
        ? format(value, run)
        : formatPercent(change);
  const tone = sign === 0 || change < MIN_NOTABLE_CHANGE ? 'muted' : sign * (value - otherValue) > 0 ? 'good' : 'bad';
  return createStatus(`${value > otherValue ? '+' : '−'}${text}`, tone);
}

function drawComparison(run) {
  const { other } = run;
  getElement('comparison-section').hidden = !other;
  if (!other) return;
  const setup = [run.summary.scenario, ...describeSetup(run)];
  const differences = [other.summary.scenario, ...describeSetup(other)].filter((text, index) => text !== setup[index]);
  for (const key of PROTOCOL_OPTIONS) {
    if (key in run.summary && key in other.summary && run.summary[key] !== other.summary[key])
      differences.push(`--${key.replaceAll('_', '-')} ${other.summary[key] ?? 'unset'}`);
  }
  setContent(
    'comparison-note',
    `This run is “${run.name}”. The other is “${other.name}”, `,
    differences.length > 0 ? `which differs in: ${differences.join(' · ')}. ` : 'with the same recorded options. ',
    `Its verdict: ${getVerdict(other)[0]}.`,
  );
  const makeRunColumn = (label, entry) =>
    makeNumberColumn(
      label,
      (measure) => measure.getValue(entry),
      (value, measure) => measure.format(value, entry),
    );
  drawTable('comparison', {
    columns: [
      makeTextColumn('Measure', (measure) => measure.label),
      makeRunColumn('This run', run),
      makeRunColumn('Other run', other),
      makeNumberColumn(
        'Change from the other run',
        (measure) => measure,
        (measure) => createChange(measure, run),
      ),
    ],
    rows: listMeasures(run),
    rowLimit: Infinity,
    isSortable: false,
  });
}
