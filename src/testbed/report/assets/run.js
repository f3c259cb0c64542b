// Derives values from a run's data (report_data.cpp). A group is one tenant or the whole fleet.
const PROMISED_SHARE_RATIO = 0.8;
const BYTES_PER_MEGABIT = 125000;
const FILE_CLASSES = [
  { key: 'small', label: 'Small', color: 'good', describe: (formatSize) => `up to ${formatSize(1e7)}` },
  { key: 'medium', label: 'Medium', color: 'accent', describe: (formatSize) => `up to ${formatSize(1e9)}` },
  { key: 'large', label: 'Large', color: 'load-4', describe: (formatSize) => `over ${formatSize(1e9)}` },
  { key: 'urgent', label: 'Urgent', color: 'other', describe: () => 'of any size' },
];

// Converts a recorded size or rate to the selected units.
const convertUnits = (run, value) =>
  isAbsent(value) || getElement('units').value !== 'full' ? value : value / run.summary.scale;

// The data has the rows of its long tables as arrays.
const FILE_KEYS = ['name', 'node', 'tenant', 'state', 'size_bytes', 'start_s', 'is_released', 'latency_s'];
const SATELLITE_KEYS = ['name', 'backlog_bytes', 'decoded_bytes', 'waiting_count', 'max_latency_s'];
const toObjects = (rows, keys) => rows.map((row) => Object.fromEntries(keys.map((key, index) => [key, row[index]])));

// Orders the files with the slowest first, and the user's with the newest first.
function decodeRun(data) {
  return {
    ...data,
    files: toObjects(data.files, FILE_KEYS).sort((first, second) => second.latency_s - first.latency_s),
    user_files: toObjects(data.user_files, FILE_KEYS).sort((first, second) => second.start_s - first.start_s),
  };
}

const findGroup = (run, tenant) => (tenant ? run?.tenants.find((group) => group.name === tenant) : run?.fleet);
const getGoodput = (run, group) => convertUnits(run, computeRatio(group?.scored_decoded_bytes, run.scored_s));
const getShare = (run, group) => convertUnits(run, computeRatio(sumValues(group.share_bytes), run.scored_s));
const getFinalBacklog = (run, group) => convertUnits(run, Math.max(0, group?.backlog_bytes.at(-1)));
const listCrashes = (run) => run.faults.filter((fault) => fault.action === 'crash');

// Returns the rate of a tenant's user files over the time in which one of them was unfinished.
function getUserGoodput(run, group) {
  const files = run.user_files.filter((file) => file.tenant === group.name).sort((a, b) => a.start_s - b.start_s);
  let [busySeconds, endSeconds] = [0, 0];
  for (const { start_s: start, latency_s: latency } of files) {
    busySeconds += Math.max(0, start + latency - Math.max(start, endSeconds));
    endSeconds = Math.max(endSeconds, start + latency);
  }
  return busySeconds > 0 ? convertUnits(run, sumValues(group.user_bytes) / busySeconds) : null;
}

// Returns the group's window with the lowest share ratio, or null if none was scored.
function getWorstWindow(run, group) {
  const { min_share_ratio: ratio, min_share_tenant: tenant, min_share_start_s: start } = run.summary;
  if (group !== run.fleet && group?.name !== tenant) return group?.worst_window;
  return tenant === null ? null : { ratio, tenant, start_s: start, end_s: start + 60 };
}

const formatLatency = (seconds, isExact) => `${isExact ? '' : '> '}${formatDuration(seconds)}`;
const formatPercentile = (percentile) => (percentile ? formatLatency(...percentile) : ABSENT);

function describeSetup({ summary }) {
  return [
    `${summary.command === 'simulate' ? 'Simulated' : 'Emulated'}${summary.has_payload ? '' : ' without payload'}`,
    formatQuantity(summary.satellite_count, 'satellites'),
    formatQuantity(summary.station_count, 'stations'),
    `routing ${summary.routing}`,
    `coding ${summary.coding}`,
    `seed ${summary.seed}`,
    `run at scale ${summary.scale}`,
    formatTime(summary.end_s),
  ];
}
