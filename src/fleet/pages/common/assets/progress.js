// Describes a response of /v1/progress/{id}.
const FAILED_STATES = ['cancelled', 'conflict', 'evicted', 'expired', 'failed', 'incomplete', 'lost', 'missing'];

const formatTimestamp = allowAbsent((text) => formatClockTime(Date.parse(text)));

function describeProgress(progress) {
  const parts = [`${formatIdentifier(progress.kind)} ${progress.id}: ${progress.state}`];
  if (progress.kind === 'product')
    parts.push(`${formatCount(progress.released_count)} of ${formatQuantity(progress.file_count, 'files')} released`);
  if (progress.files.some((file) => file.report_time)) {
    const sentPart = computeRatio(progress.sent_bytes, progress.size_bytes) ?? 0;
    parts.push(`${formatPercent(sentPart)} of ${formatBytes(progress.size_bytes)} sent`);
    parts.push(progress.estimated_time ? `estimated for ${formatTimestamp(progress.estimated_time)}` : 'no estimate');
  }
  return `${parts.join(', ')}.`;
}
