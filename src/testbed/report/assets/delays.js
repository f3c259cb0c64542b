// The causes of delay other than the rate of the links (delay_causes.cpp).
const DELAY_CAUSES = new Map([
  ['full_spool', { label: 'Full spool', noun: 'satellites', describe: describeRefusals }],
  ['rejected_file', { label: 'File rejected', noun: 'satellites', describe: describeRefusals }],
  ['no_path', { label: 'No path', noun: 'satellites', describe: () => 'It held files without a path to a station' }],
  ['satellite_down', { label: 'Satellite down', noun: 'satellites', describe: () => 'Its node was not running' }],
  ['ground_down', { label: 'Ground down', noun: 'satellites', describe: () => 'No ground node was running' }],
  ['slow_store', { label: 'Slow store', noun: 'ground nodes', describe: () => 'Decoded data waited to be written' }],
  ['store_down', { label: 'Store down', noun: 'ground nodes', describe: () => 'Its delivery store failed' }],
]);

// The byte counts of a reason are not at full scale, and those after its colon are those of one moment.
function describeRefusals({ refused_count: count, refusal_reason: reason }) {
  const summary = reason.split(':')[0].replace(/ of \d+ bytes| \d+ bytes of the/g, '');
  return `It refused ${formatQuantity(count, 'files')}${summary && `: ${summary}`}`;
}

function drawDelays({ delays }) {
  const rows = delays.filter((row) => DELAY_CAUSES.has(row.cause));
  getElement('delay-section').hidden = rows.length === 0;
  const counts = [...DELAY_CAUSES].flatMap(([cause, { label, noun }]) => {
    const count = rows.filter((row) => row.cause === cause).length;
    return count > 0 ? [`${label}: ${formatQuantity(count, noun)}`] : [];
  });
  setContent('delay-counts', counts.join(' · '));
  drawTable('delays', {
    columns: [
      makeTextColumn(
        'Node',
        (row) => row.node,
        (name, row) => createLink(name, 'showTime', row.start_s),
      ),
      makeTextColumn(
        'Cause',
        (row) => row.cause,
        (cause, row) => {
          const { label, describe } = DELAY_CAUSES.get(cause);
          return createAnnotated(createStatus(label, 'warning'), describe(row));
        },
      ),
      makeNumberColumn('First at', (row) => row.start_s, formatTime),
      makeNumberColumn('Total time', (row) => row.duration_s, formatDuration),
    ],
    rows,
    rowLimit: 8,
    sortLabel: 'Total time',
    isDescending: true,
  });
}
