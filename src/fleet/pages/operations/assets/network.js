// The mesh, the stations and the downlink chart. Telemetry has no positions, so each satellite is drawn above the
// nearest station, in the row of its distance.
const MAX_FULLY_DRAWN_LINK_COUNT = 400;
const HISTORY_SECONDS = 600;
const MIN_HISTORY_AXIS_SECONDS = 60;
let downlinkHistory = [];

// Joins the API's nodes and links. A station gets the totals that the satellites report for their links to it.
function describeFleet(nodes, linkRows) {
  const nodesById = new Map(nodes.map((node) => [node.id, node]));
  for (const node of nodes) {
    const hasStoreFault = node.faults.some(({ component }) => /^store( \d+)?$/.test(component));
    if (node.is_store_down && !hasStoreFault)
      node.faults.push({ component: 'store', message: 'A delivery store is down' });
    Object.assign(node, {
      neighbors: [],
      fault: node.is_stale ? 'No telemetry' : node.faults[0] && `Fault: ${node.faults[0].component}`,
    });
  }
  const links = linkRows
    .map(([sender, peer, rate, capacity]) => ({
      sender: nodesById.get(sender),
      peer: nodesById.get(peer),
      rate,
      capacity,
      utilization: Math.min(1, computeRatio(rate, capacity)),
    }))
    .filter((link) => link.sender && link.peer);
  for (const { sender, peer, rate, capacity } of links) {
    if (sender.role === 'satellite') peer.neighbors.push(sender);
    if (peer.role === 'ground') {
      // A station's links to the ground nodes share one backhaul.
      sender.backhaulRate = (sender.backhaulRate ?? 0) + rate;
      sender.backhaulCapacity = Math.max(sender.backhaulCapacity ?? 0, capacity);
      sender.backhaulUtilization = Math.min(1, computeRatio(sender.backhaulRate, sender.backhaulCapacity));
    }
    if (sender.role !== 'satellite' || peer.role !== 'station') continue;
    [peer.rate, peer.capacity] = [(peer.rate ?? 0) + rate, (peer.capacity ?? 0) + capacity];
    peer.utilization = Math.min(1, computeRatio(peer.rate, peer.capacity));
  }
  const [satellites, stations, grounds] = ['satellite', 'station', 'ground'].map((role) =>
    nodes.filter((node) => node.role === role),
  );
  const sumStations = (key) => sumValues(stations, (station) => station[key] ?? 0);
  return {
    nodes,
    links,
    satellites,
    stations,
    grounds,
    downlinkRate: sumStations('rate'),
    downlinkCapacity: sumStations('capacity'),
  };
}

// Sets the `parent` and `depth` of each node that has a path, and returns those nodes in breadth-first order.
function buildShortestPathForest({ nodes, stations }) {
  for (const node of nodes)
    Object.assign(node, { parent: null, depth: node.role === 'station' ? 0 : null, leafCount: 0 });
  const order = [...stations];
  for (const node of order) {
    for (const neighbor of node.neighbors) {
      if (neighbor.depth === null) order.push(Object.assign(neighbor, { parent: node, depth: node.depth + 1 }));
    }
  }
  return order;
}

// Gives each subtree a width in proportion to its leaves, and returns the rows.
function placeByDistance(fleet) {
  const order = buildShortestPathForest(fleet);
  const unreachable = fleet.satellites.filter((node) => node.depth === null);
  const hopLabels = Array.from({ length: order.at(-1)?.depth ?? 0 }, (_, index) => formatQuantity(index + 1, 'hops'));
  const labels = ['Ground', 'Stations', ...hopLabels, ...(unreachable.length > 0 ? ['No path'] : [])];
  // The rows with names need more room than those of a deep mesh.
  const step = Math.min(0.86 / (labels.length - 1), 0.77 / Math.max(1, labels.length - 2));
  const rows = labels.map((label, index) => ({
    label,
    position: index === 0 ? 0.93 : 0.07 + step * (labels.length - 1 - index),
  }));
  const margin = ROW_LABEL_WIDTH / getElement('mesh').clientWidth;
  const getPoint = (fraction, row) => [margin + (0.985 - margin) * fraction, row.position];

  for (const node of [...order].reverse()) {
    node.leafCount = Math.max(node.leafCount, node.parent ? 1 : Math.ceil(order.length / fleet.stations.length / 5));
    if (node.parent) node.parent.leafCount += node.leafCount;
  }
  const root = { nextOffset: 0, leafCount: sumValues(fleet.stations, (station) => station.leafCount) };
  for (const node of order) {
    node.nextOffset = (node.parent ?? root).nextOffset;
    (node.parent ?? root).nextOffset += node.leafCount;
    node.point = getPoint((node.nextOffset + node.leafCount / 2) / root.leafCount, rows[node.depth + 1]);
  }
  for (const [members, row] of [
    [fleet.grounds, rows[0]],
    [unreachable, rows.at(-1)],
  ]) {
    members.forEach((node, index) => (node.point = getPoint((index + 0.5) / members.length, row)));
  }
  return rows;
}

function drawNetwork(fleet) {
  const rows = placeByDistance(fleet);
  // Uplinks carry no files.
  const links = fleet.links.filter((link) => link.sender.role === 'satellite' || link.peer.role === 'ground');
  const isComplete = links.length <= MAX_FULLY_DRAWN_LINK_COUNT;
  const isDrawn = (link) =>
    isComplete ||
    link.sender.parent === link.peer ||
    link.peer.role === 'ground' ||
    link.utilization >= FULL_UTILIZATION;
  setContent(
    'mesh-note',
    'Each satellite is above its nearest station. ',
    isComplete ? '' : 'Only shortest paths and full links are drawn.',
  );
  drawMesh({ nodes: fleet.nodes, links: links.filter(isDrawn), rows, faultLabel: 'Fault or no telemetry' });
  drawFullestLinks(links);
  drawStations(fleet.stations, {
    formatName: createNodeLink,
    extraColumns: [
      makeTextColumn('In contact with', (station) => station.neighbors.map((node) => node.name).join(', ') || null),
    ],
  });
}

function recordDownlinks({ downlinkRate, downlinkCapacity }) {
  const time = performance.now() / 1000;
  downlinkHistory = [
    ...downlinkHistory.filter((sample) => time - sample.time < HISTORY_SECONDS),
    { time, downlinkRate, downlinkCapacity },
  ];
}

function drawDownlinks() {
  const now = downlinkHistory.at(-1).time;
  const getPoints = (key) => downlinkHistory.map((sample) => ({ x: sample.time - now, y: 8 * sample[key] }));
  drawChart('downlinks', {
    series: [
      { label: 'Rate', color: 'accent', isFilled: true, points: getPoints('downlinkRate') },
      { label: 'Capacity', color: 'reference', points: getPoints('downlinkCapacity') },
    ],
    x: {
      title: 'Time before the latest update',
      format: (seconds) => formatTime(Math.abs(seconds)),
      suggestedMin: -MIN_HISTORY_AXIS_SECONDS,
      max: 0,
    },
    y: { title: 'All downlinks, net of loss', format: formatBitRate },
  });
}
