// The tenants: their rates, and the rollout of their policy.
const MAX_NAMED_LATE_NODE_COUNT = 10;

const TENANT_COLUMNS = [
  makeTextColumn(
    'Tenant',
    (row) => row.tenant,
    (name) => createLink(name, 'showFiles', name, ''),
  ),
  makeNumberColumn('Backlog', (row) => row.unsent_bytes, formatBytes),
  makeNumberColumn('Bargained share', (row) => row.share_bytes_per_second, formatRate),
  makeNumberColumn('Sending', (row) => row.sent_bytes_per_second, formatRate),
];

function drawTenants(tenants, { satellites }) {
  const staleCount = satellites.filter((node) => node.is_stale).length;
  const staleNote = `The backlogs include the old reports of ${formatQuantity(staleCount, 'satellites')} without telemetry.`;
  setContent('stale-tenant-note', ...(staleCount > 0 ? [staleNote] : []));
  drawTable('tenants', {
    columns: [
      ...TENANT_COLUMNS,
      makeMeterColumn('Share used', (row) =>
        row.unsent_bytes > 0 ? computeRatio(row.sent_bytes_per_second, row.share_bytes_per_second) : null,
      ),
      makeNumberColumn('Satellites', (row) => row.satellite_count, formatCount),
      makeNumberColumn(
        'Oldest open file',
        (row) => Math.max(0, Math.round((Date.now() - Date.parse(row.oldest_open_time)) / 1000)),
        formatDuration,
      ),
    ],
    rows: tenants,
    noun: 'tenants',
    sortLabel: 'Backlog',
    isDescending: true,
    emptyText: 'No tenant has data on board.',
  });
}

function drawRollout(fleet) {
  const version = getPolicyVersion(fleet);
  if (version === 0) return setContent('rollout');
  const lateNames = fleet.nodes.filter((node) => node.policy_version < version).map((node) => node.name);
  const counts = `${formatCount(fleet.nodes.length - lateNames.length)} of ${formatQuantity(fleet.nodes.length, 'nodes')}`;
  const unnamedCount = lateNames.length - MAX_NAMED_LATE_NODE_COUNT;
  const names =
    lateNames.slice(0, MAX_NAMED_LATE_NODE_COUNT).join(', ') +
    (unnamedCount > 0 ? ` and ${formatCount(unnamedCount)} more` : '');
  return setContent(
    'rollout',
    `Rollout of ${formatPolicy(version)}: ${counts}. `,
    lateNames.length > 0 ? createStatus(`Late: ${names}`, 'warning') : '',
  );
}
