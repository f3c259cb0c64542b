// Formats values with their units. An absent value, which is null, undefined or NaN, becomes a dash.
const ABSENT = '–';
const isAbsent = (value) => value === null || value === undefined || Number.isNaN(value);
const allowAbsent = (format) => (value) => (isAbsent(value) ? ABSENT : format(value));

function formatWithPrefix(value, unit) {
  const rounded = +Math.round(value).toPrecision(3);
  const power = Math.min(5, Math.max(0, Math.floor(Math.log10(Math.abs(rounded)) / 3)));
  return `${+(rounded / 1000 ** power).toPrecision(3)} ${['', 'k', 'M', 'G', 'T', 'P'][power]}${unit}`;
}

const formatBytes = allowAbsent((bytes) => formatWithPrefix(bytes, 'B'));
const formatBitRate = (bitsPerSecond) => formatWithPrefix(bitsPerSecond, 'bit/s');
const formatRate = allowAbsent((bytesPerSecond) => formatBitRate(8 * bytesPerSecond));
const formatPercent = allowAbsent((fraction) => `${+(100 * fraction).toFixed(1)}%`);
const formatCount = allowAbsent((count) => count.toLocaleString('en'));
const formatQuantity = (count, plural) => `${formatCount(count)} ${count === 1 ? plural.replace(/s$/, '') : plural}`;
// A time since the start of a run.
const formatTime = allowAbsent((seconds) => `${formatCount(+seconds.toFixed(1))} s`);
const formatInterval = (start, end) => `${formatCount(+start.toFixed(1))}–${formatTime(end)}`;

const formatDuration = allowAbsent((seconds) => {
  const [, divisor, unit] = [
    [600, 1, 's'],
    [7200, 60, 'min'],
    [172800, 3600, 'h'],
  ].find(([limit]) => seconds < limit) ?? [Infinity, 86400, 'days'];
  return `${+(Math.round(1000 * seconds) / 1000 / divisor).toPrecision(3)} ${unit}`;
});

// Turns an identifier such as "awaiting_receipt" into "Awaiting receipt".
const formatIdentifier = (name) => name.replaceAll('_', ' ').replace(/^./, (letter) => letter.toUpperCase());

const sumValues = (items, getValue = (item) => item) => items.reduce((sum, item) => sum + getValue(item), 0);
const computeRatio = (dividend, divisor) => (divisor > 0 ? dividend / divisor : null);
const compareNames = new Intl.Collator('en', { numeric: true }).compare;

// Omits today's date.
function formatClockTime(time) {
  const [date, clock] = new Date(time).toISOString().split(/[T.]/);
  return `${new Date().toISOString().startsWith(date) ? '' : `${date} `}${clock} UTC`;
}
