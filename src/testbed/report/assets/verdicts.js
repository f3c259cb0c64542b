// The verdict, the promises and the headline figures.
const FAIRNESS_PROMISE = 4;

const isShareTooLow = (ratio) => !isAbsent(ratio) && ratio < PROMISED_SHARE_RATIO;
const isFairnessEnforced = (summary) =>
  summary.promises.some((entry) => entry.promise === FAIRNESS_PROMISE && entry.checked_count > 0);
const getShareTone = (summary, ratio) => (!isShareTooLow(ratio) ? '' : isFairnessEnforced(summary) ? 'bad' : 'warning');

// Returns [text, tone]. Only a complete run that has checked something is green.
function getVerdict(run) {
  const [text, tone] = summarizePromises(run);
  const crashCount = listCrashes(run).length;
  if (crashCount === 0) return [text, tone];
  return [
    `${text} · ${crashCount === 1 ? '1 crash' : `${formatCount(crashCount)} crashes`}`,
    tone === 'bad' ? tone : 'warning',
  ];
}

function summarizePromises({ summary, is_running: isRunning, abort_reason: abortReason }) {
  const violations = formatQuantity(summary.violation_count, 'violations');
  if (!summary.passed) return [isRunning ? `Running: ${violations} so far` : `Failed: ${violations}`, 'bad'];
  if (abortReason) return ['Aborted by an error', 'bad'];
  const isStopped = !isRunning && !summary.is_finished;
  if (isShareTooLow(summary.min_share_ratio))
    return [`${isStopped ? 'Stopped: share' : 'Share'} below 80%, not enforced`, 'warning'];
  if (isRunning) return ['Running: no violation so far', 'muted'];
  if (isStopped) return [`Stopped at ${formatTime(summary.end_s)}: no violation until then`, 'warning'];
  return summary.promises.some((entry) => entry.checked_count > 0)
    ? ['No promise was violated', 'good']
    : ['No promise was tested', 'muted'];
}

// Returns [text, tone, detail].
function getPromiseVerdict(summary, entry) {
  const checks = formatQuantity(entry.checked_count, entry.checked_unit);
  if (entry.violation_count > 0) return [`Violated ${formatQuantity(entry.violation_count, 'times')}`, 'bad', checks];
  if (entry.checked_count > 0) return ['Kept', 'good', checks];
  if (entry.promise !== FAIRNESS_PROMISE || summary.min_share_ratio === null) return ['Not tested', 'muted', ''];
  const windows = formatQuantity(summary.window_count, 'windows');
  return isShareTooLow(summary.min_share_ratio)
    ? ['Below 80%, not enforced', 'warning', windows]
    : ['Met, not enforced', '', windows];
}

function drawPromises({ summary }) {
  setContent(
    'promises',
    ...summary.promises.map((entry) => {
      const [text, tone, detail] = getPromiseVerdict(summary, entry);
      const statement = Number.isInteger(entry.promise) ? `${entry.promise}. ${entry.statement}` : entry.statement;
      return createElement(
        'li',
        createElement('div', statement.replace(/ s$/, '\u00a0s')),
        createStatus(text, tone),
        createElement('small', detail),
      );
    }),
  );
  drawTable('violations', {
    columns: [
      makeTextColumn('Violation', (row) => row.message),
      makeNumberColumn('Promise', (row) => String(row.promise), String),
    ],
    rows: summary.violations,
    noun: 'violations',
    totalCount: summary.violation_count,
  });
}

function drawRunFigures(run) {
  const { summary, fleet } = run;
  const worstWindow = getWorstWindow(run, fleet);
  const describeLatency = ({ key, label }) => ({
    label: `${label} file p99`,
    value: formatPercentile(fleet.classes[key]?.p99),
    detail: fleet.classes[key] ? `median ${formatPercentile(fleet.classes[key].p50)}` : 'no such file',
  });
  const hasOnlyUserFiles = summary.file_count === 0 && run.user_files.length > 0;
  drawFigures('figures', [
    {
      label: 'Efficiency',
      value: formatPercent(summary.efficiency),
      detail: summary.efficiency === null ? 'no scored traffic' : 'of the max-flow bound',
    },
    hasOnlyUserFiles
      ? {
          label: 'Data decoded',
          value: formatBytes(convertUnits(run, sumValues(fleet.user_bytes))),
          detail: 'of your files',
        }
      : {
          label: 'Goodput',
          value: formatRate(getGoodput(run, fleet)),
          detail: `bound ${formatRate(getShare(run, fleet))}`,
        },
    {
      label: 'Lowest share',
      value: formatPercent(worstWindow?.ratio),
      tone: getShareTone(summary, worstWindow?.ratio),
      detail: worstWindow
        ? createLink(
            `${worstWindow.tenant}, ${formatInterval(worstWindow.start_s, worstWindow.end_s)}`,
            'selectTenant',
            worstWindow.tenant,
          )
        : 'no scored 60 s window',
    },
    {
      label: 'Files released',
      value: formatCount(fleet.released_count),
      detail:
        `of ${formatCount(fleet.file_count)} submitted` +
        (isAbsent(summary.last_receipt_s) ? '' : `; last receipt at ${formatTime(summary.last_receipt_s)}`),
    },
    ...FILE_CLASSES.slice(0, 2).map(describeLatency),
  ]);
}
