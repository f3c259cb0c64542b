// The mesh and the stations in one frame: on a world map if positions are known, otherwise on a grid, domain by domain.

function placeOnMap(nodes, frames, frameIndex) {
  for (const [node, latitude, longitude] of frames.slice(0, frameIndex + 1).flatMap((frame) => frame.positions)) {
    nodes[node].point = [(longitude + 180) / 360, (90 - latitude) / 180];
  }
}

function placeOnGrid(nodes, links) {
  const satellites = nodes.filter((node) => node.role === 'satellite');
  const domains = new Map(satellites.map((node) => [node.domain, []]));
  for (const node of satellites) domains.get(node.domain).push(node);
  const columns = [...domains.values()].flatMap((members) => {
    const columnCount = Math.max(1, Math.floor(members.length / Math.sqrt(satellites.length) + 0.2));
    const rowCount = Math.ceil(members.length / columnCount);
    return Array.from({ length: columnCount }, (_, column) =>
      members.slice(column * rowCount, (column + 1) * rowCount),
    );
  });
  columns.forEach((members, column) =>
    members.forEach((node, row) => {
      node.point = [0.01 + (0.98 * (column + 0.5)) / columns.length, 0.03 + (0.88 * (row + 0.5)) / members.length];
    }),
  );
  // A station is beside a satellite that it serves, or else in the bottom row.
  const offset = Math.min(0.12, 0.35 / Math.sqrt(satellites.length));
  const stationCounts = new Map();
  for (const { sender, peer } of links) {
    if (peer.point || !sender.point) continue;
    stationCounts.set(sender, (stationCounts.get(sender) ?? 0) + 1);
    peer.point = [(sender.point[0] + (offset * stationCounts.get(sender)) / 2) % 1, sender.point[1] + offset];
  }
  nodes
    .filter((node) => !node.point && node.role === 'station')
    .forEach((node, index, stations) => (node.point = [(index + 0.5) / stations.length, 0.97]));
}

function describeFrame(run, frameIndex) {
  const { mesh, summary } = run;
  const frame = mesh.frames[frameIndex];
  const [start, end] = [frameIndex * mesh.frame_s, Math.min((frameIndex + 1) * mesh.frame_s, summary.end_s)];
  const getRate = (bytes, seconds = end - start) => convertUnits(run, computeRatio(bytes, seconds));
  const getUtilization = (bytes, maxBytes) => (maxBytes > 0 ? Math.min(1, bytes / maxBytes) : null);

  const nodes = mesh.nodes.map((node) => ({ ...node, meanRate: 0 }));
  for (const [node, action] of frame.faults) nodes[node].fault = `Fault: ${action.replace('_', ' ')}`;
  for (const [node, sentBytes, linkBytes, backhaulBytes] of frame.stations) {
    Object.assign(nodes[node], {
      rate: linkBytes > 0 ? getRate(sentBytes) : null,
      utilization: getUtilization(sentBytes, linkBytes),
      backhaulUtilization: getUtilization(
        backhaulBytes,
        summary.backhaul_rate_mbps * BYTES_PER_MEGABIT * (end - start),
      ),
    });
  }
  for (const [node, sentBytes] of mesh.frames.flatMap((entry) => entry.stations))
    nodes[node].meanRate += getRate(sentBytes, summary.end_s);
  const links = frame.links.map(([sender, peer, sentBytes, linkBytes]) => ({
    sender: nodes[sender],
    peer: nodes[peer],
    rate: getRate(sentBytes),
    utilization: getUtilization(sentBytes, linkBytes) ?? 0,
  }));
  if (mesh.has_positions) placeOnMap(nodes, mesh.frames, frameIndex);
  else placeOnGrid(nodes, links);
  return { nodes, links, start, end, linkCount: frame.link_count };
}

function drawFrame(run, frameIndex) {
  const { nodes, links, start, end, linkCount } = describeFrame(run, frameIndex);
  const unplacedNames = nodes.filter((node) => node.fault && !node.point).map((node) => node.name);
  setContent('frame-time', formatInterval(start, end));
  setContent(
    'mesh-note',
    [
      `Means over ${formatInterval(start, end)}.`,
      !run.mesh.has_positions && 'Positions are unknown, so satellites are on a grid that wraps at its edges.',
      unplacedNames.length > 0 && `Nodes with a fault and without a position: ${unplacedNames.join(', ')}.`,
    ]
      .filter(Boolean)
      .join(' '),
  );
  drawMesh({ nodes, links, isMap: run.mesh.has_positions, wraps: true, faultLabel: 'Node with a fault' });
  drawFullestLinks(links, linkCount);
  drawStations(
    nodes.filter((node) => node.role === 'station'),
    { extraColumns: [makeNumberColumn('Mean of the whole run', (station) => station.meanRate, formatRate)] },
  );
}

function drawFaults(run) {
  getElement('fault-section').hidden = run.faults.length === 0;
  drawTable('faults', {
    columns: [
      makeTextColumn(
        'Node',
        (fault) => fault.node,
        (name, fault) => createLink(name, 'showTime', fault.at_s),
      ),
      makeTextColumn('Action', (fault) => fault.action, formatIdentifier),
      makeNumberColumn('Start', (fault) => fault.at_s, formatTime),
      makeNumberColumn('Duration', (fault) => fault.duration_s, formatDuration),
    ],
    rows: run.faults,
    noun: 'faults',
    sortLabel: 'Start',
  });
}
