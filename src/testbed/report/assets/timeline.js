// The goodput, backlog and latency charts of one group.
const MAX_MARKED_FAULT_COUNT = 500;

// Returns bits a second, so that the axis has round ticks. Omits a last bucket that is too short for a meaningful rate.
function getRatePoints(run, bytes, end) {
  return bytes.flatMap((value, index) => {
    const start = index * run.bucket_s;
    const duration = Math.min(run.bucket_s, end - start);
    return duration < 1 ? [] : [{ x: start + duration / 2, y: convertUnits(run, (8 * value) / duration) }];
  });
}

// Decoded bytes are counted by whole seconds, and the last second of an unfinished run is incomplete.
const getDecodingEnd = ({ summary }) => (summary.is_finished ? Math.ceil(summary.end_s) : Math.floor(summary.end_s));

function getBacklogPoints(run, group) {
  return group.backlog_bytes.map((bytes, index) => ({
    x: Math.min((index + 1) * run.bucket_s, run.summary.end_s),
    y: convertUnits(run, Math.max(0, bytes)),
  }));
}

// Many faults are marked once for each bucket.
function listFaultEvents({ faults, bucket_s: bucketSeconds }) {
  if (faults.length <= MAX_MARKED_FAULT_COUNT)
    return faults.map((fault) => ({ x: fault.at_s, text: `${formatIdentifier(fault.action)}: ${fault.node}` }));
  const counts = new Map();
  for (const index of faults.map((fault) => Math.floor(Math.max(0, fault.at_s) / bucketSeconds)))
    counts.set(index, (counts.get(index) ?? 0) + 1);
  return [...counts].map(([index, count]) => ({
    x: (index + 0.5) * bucketSeconds,
    text: formatQuantity(count, 'faults'),
  }));
}

// Returns the time axis and the marks that the goodput and backlog charts share.
function describeTimeline(run, group) {
  const end = Math.max(1, Math.ceil(run.summary.end_s), Math.ceil(run.other?.summary.end_s ?? 0));
  const worstWindow = getWorstWindow(run, group);
  const bands = [];
  if (worstWindow) {
    const { tenant, ratio, start_s: start, end_s: windowEnd } = worstWindow;
    const label = `Lowest share: ${tenant ?? group.name}, ${formatPercent(ratio)}, ${formatInterval(start, windowEnd)}`;
    bands.push({ start, end: windowEnd, color: 'load-4', label });
  }
  if (run.summary.file_count > 0 && run.summary.end_s >= run.summary.duration_s + 1) {
    bands.push({ start: run.scored_s, end, color: 'reference', label: 'Not scored' });
  }
  return {
    x: { title: 'Time since the start', format: formatTime, min: 0, max: end },
    bands,
    events: listFaultEvents(run),
    eventLabel: formatQuantity(run.faults.length, 'node faults'),
  };
}

function drawGoodput(run, group, otherGroup) {
  const getPoints = (entry, bytes) => getRatePoints(entry, bytes, getDecodingEnd(entry));
  const getTotalBytes = (entry) => entry.decoded_bytes.map((bytes, index) => bytes + entry.user_bytes[index]);
  const hasScenarioFiles = run.summary.file_count > 0;
  const series = [
    hasScenarioFiles && { label: 'Goodput', color: 'accent', points: getPoints(run, getTotalBytes(group)) },
    hasScenarioFiles && {
      label: group === run.fleet ? 'Max-flow bound' : 'Bargained share',
      color: 'reference',
      points: getRatePoints(run, group.share_bytes, Math.min(run.scored_s, getDecodingEnd(run))),
    },
    run.user_files.length > 0 && { label: 'Your files', color: 'good', points: getPoints(run, group.user_bytes) },
    otherGroup && {
      label: 'Other run',
      color: 'other',
      isDashed: true,
      points: getPoints(run.other, getTotalBytes(otherGroup)),
    },
  ].filter(Boolean);
  drawChart('goodput', {
    ...describeTimeline(run, group),
    series,
    y: { title: 'Decoded on the ground', format: formatBitRate },
  });
}

function drawBacklog(run, group, otherGroup) {
  const series = [{ label: 'Backlog', color: 'accent', isFilled: true, points: getBacklogPoints(run, group) }];
  if (otherGroup)
    series.push({
      label: 'Other run',
      color: 'other',
      isDashed: true,
      points: getBacklogPoints(run.other, otherGroup),
    });
  drawChart('backlog', {
    ...describeTimeline(run, group),
    bands: [],
    series,
    y: { title: 'Accepted and not yet decoded', format: formatBytes },
  });
  setContent(
    'backlog-note',
    `${run.is_running ? 'Now' : 'At the end'}: ${formatBytes(getFinalBacklog(run, group))}, `,
    formatQuantity(group.file_count - group.released_count - group.refused_count, 'unreleased files'),
    group.refused_count > 0 ? `, and ${formatQuantity(group.refused_count, 'refused files')}` : '',
  );
}

function drawLatencies(group, otherGroup) {
  const listSeries = (entry, isOther) =>
    FILE_CLASSES.filter(({ key }) => entry?.classes[key]).map(({ key, label, color }) => {
      const points = entry.classes[key].points.map(([seconds, fraction]) => ({
        x: Math.max(seconds, 1e-3),
        y: fraction,
      }));
      const steps = points.flatMap((point, index) => [{ x: point.x, y: points[index - 1]?.y ?? 0 }, point]);
      return {
        label: isOther ? `${label}, other run` : label,
        note: points.length === 0 && 'none released',
        color,
        isDashed: isOther,
        points: steps,
      };
    });
  const series = [...listSeries(group, false), ...listSeries(otherGroup, true)];
  const exponents = series.flatMap(({ points }) => points.map(({ x }) => Math.floor(Math.log10(x))));
  const [first, last] = exponents.length > 0 ? [Math.min(...exponents), Math.max(...exponents) + 1] : [-1, 1];
  const afterBuildTicks = (scale) => {
    scale.ticks = Array.from({ length: last - first + 1 }, (_, index) => ({ value: 10 ** (first + index) }));
  };
  drawChart('latency', {
    series,
    x: {
      title: 'Time from submission to release',
      format: (seconds) => `${formatCount(seconds)} s`,
      type: 'logarithmic',
      min: 10 ** first,
      max: 10 ** last,
      afterBuildTicks,
    },
    y: { title: 'Files released', format: formatPercent, max: 1 },
  });
}
