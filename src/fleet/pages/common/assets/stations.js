// The table of stations. A station has a `name`, a `fault`, the `rate` and `utilization` of its downlinks, and a
// `backhaulUtilization`.

// Returns [text, tone, rank]. The states that need attention have the lowest ranks.
function getStationState({ fault, utilization, backhaulUtilization }) {
  if (fault) return [fault, 'bad', 0];
  if (backhaulUtilization >= FULL_UTILIZATION) return ['Backhaul full', 'warning', 1];
  if (isAbsent(utilization)) return ['No contact', 'muted', 3];
  if (utilization < IDLE_UTILIZATION) return ['Idle', '', 2];
  return utilization < FULL_UTILIZATION ? ['Receiving', 'good', 4] : ['Downlinks full', 'good', 5];
}

function drawStations(stations, { extraColumns = [], formatName } = {}) {
  const rows = stations
    .map((station) => ({ ...station, state: getStationState(station) }))
    .sort((first, second) => first.state[2] - second.state[2] || compareNames(first.name, second.name));
  const counts = new Map();
  for (const {
    state: [text],
  } of rows)
    counts.set(text, (counts.get(text) ?? 0) + 1);
  setContent('station-counts', [...counts].map(([text, count]) => `${text}: ${formatCount(count)}`).join(' · '));
  drawTable('stations', {
    columns: [
      makeTextColumn('Station', (row) => row.name, formatName),
      makeTextColumn(
        'State',
        (row) => row.state[2],
        (_, { state: [text, tone] }) => createStatus(text, tone),
      ),
      makeNumberColumn('Downlink rate', (row) => row.rate, formatRate),
      makeMeterColumn('Downlinks used', (row) => row.utilization),
      makeMeterColumn(
        'Backhaul used',
        (row) => row.backhaulUtilization,
        (value) => (value >= FULL_UTILIZATION ? 'warning' : ''),
      ),
      ...extraColumns,
    ],
    rows,
    noun: 'stations',
    rowLimit: 8,
    sortLabel: 'State',
    emptyText: 'There is no station.',
  });
}
