// The mesh in one time interval: on a world map if positions are known, otherwise on a grid, domain by domain.
const BOTTLENECK_COUNT = 13;
const MAX_LABELED_NODE_COUNT = 80;
const getUtilizationColor = (utilization) =>
  `hsla(${205 - 200 * utilization ** 1.5}, 90%, 60%, ${0.16 + 0.84 * Math.sqrt(utilization)})`;

// Each layout returns, for each node, null or [x, y] as fractions of the canvas.
function computeMapLayout(mesh, frame) {
  const points = mesh.nodes.map(() => null);
  for (const [node, latitude, longitude] of mesh.positions.slice(0, frame + 1).flat()) {
    points[node] = [(longitude + 180) / 360, (90 - latitude) / 180];
  }
  return points;
}

function computeDomainLayout(mesh, links) {
  const points = mesh.nodes.map(() => null);
  const domains = new Map();
  mesh.nodes.forEach((node, index) => {
    if (node.role === 'satellite') (domains.get(node.domain) ?? domains.set(node.domain, []).get(node.domain)).push(index);
  });
  const satelliteCount = [...domains.values()].flat().length;
  const columns = [...domains.values()].flatMap((members) => {
    const columnCount = Math.max(1, Math.floor(members.length / Math.sqrt(satelliteCount) + 0.2));
    const rowCount = Math.ceil(members.length / columnCount);
    return Array.from({ length: columnCount }, (_, column) => members.slice(column * rowCount, (column + 1) * rowCount));
  });
  columns.forEach((members, column) => members.forEach((node, row) => {
    points[node] = [0.01 + (0.98 * (column + 0.5)) / columns.length, 0.03 + (0.9 * (row + 0.5)) / members.length];
  }));
  // A station is beside a satellite that it serves, or else in the bottom row.
  const offset = Math.min(0.06, 0.35 / Math.sqrt(satelliteCount));
  const stationCounts = mesh.nodes.map(() => 0);
  for (const { sender, peer } of links) {
    points[peer] ??= [points[sender][0] + (offset * ++stationCounts[sender]) / 2, points[sender][1] + offset];
  }
  const idleStations = [...points.keys()].filter((node) => !points[node] && mesh.nodes[node].role === 'station');
  idleStations.forEach((node, index) => (points[node] = [(index + 0.5) / idleStations.length, 0.98]));
  return points;
}

// Draws a path three times, so that it continues across the left and right edges.
function traceWrappedPath(context, points) {
  context.beginPath();
  for (const shift of [-1, 0, 1]) {
    points.forEach(([x, y], index) =>
      context[index ? 'lineTo' : 'moveTo']((x + shift) * context.canvas.width, y * context.canvas.height));
  }
}

function drawLand(context) {
  context.fillStyle = '#22324a';
  for (const ring of LAND_RINGS) {
    const points = Array.from({ length: ring.length / 2 }, (_, index) =>
      [(ring[2 * index] + 180) / 360, (90 - ring[2 * index + 1]) / 180]);
    const enclosesPole = Math.abs(points.at(-1)[0] - points[0][0]) > 0.9;
    traceWrappedPath(context, enclosesPole ? [...points, [points.at(-1)[0], 1], [points[0][0], 1]] : points);
    context.fill();
  }
}

function drawLink(context, from, to, utilization, scale) {
  context.strokeStyle = getUtilizationColor(utilization);
  context.lineWidth = scale * (1.2 + 3 * utilization);
  const [x, y] = to.map((value, axis) => value - Math.round(value - from[axis]));
  for (const shift of new Set([0, to[1] - y])) {
    traceWrappedPath(context, [[from[0], from[1] + shift], [x, y + shift]]);
    context.stroke();
  }
}

function drawNode(context, point, isStation, scale, label) {
  const [x, y] = [point[0] * context.canvas.width, point[1] * context.canvas.height];
  context.fillStyle = isStation ? 'white' : '#b9c7dc';
  context.beginPath();
  if (isStation) [[0, -11], [10, 7], [-10, 7]].forEach(([dx, dy]) => context.lineTo(x + scale * dx, y + scale * dy));
  else context.arc(x, y, 3 * scale, 0, 2 * Math.PI);
  context.fill();
  context.font = '20px Inter, system-ui, sans-serif';
  context.textAlign = isStation ? 'left' : 'right';
  context.fillText(label, x + (isStation ? 22 : -10), y + (isStation ? 10 : -10));
}

function drawMesh({ mesh, summary }, frame) {
  const [start, end] = [frame * mesh.frame_s, Math.min((frame + 1) * mesh.frame_s, summary.end_s)];
  const context = getElement('mesh').getContext('2d');
  const links = mesh.links[frame].map(([sender, peer, sentBytes, linkBytes]) =>
    ({ sender, peer, sentBytes, utilization: Math.min(1, sentBytes / Math.max(1, linkBytes)) }));
  const points = mesh.positions ? computeMapLayout(mesh, frame) : computeDomainLayout(mesh, links);
  links.sort((first, second) => first.utilization - second.utilization);
  context.clearRect(0, 0, context.canvas.width, context.canvas.height);
  if (mesh.positions) drawLand(context);
  const hasLabels = mesh.nodes.length <= MAX_LABELED_NODE_COUNT;
  const scale = hasLabels ? 1.8 : 1;
  for (const { sender, peer, utilization } of links) {
    if (points[sender] && points[peer]) drawLink(context, points[sender], points[peer], utilization, scale);
  }
  mesh.nodes.forEach(({ name, role }, node) =>
    points[node] && drawNode(context, points[node], role === 'station', scale, hasLabels ? name : ''));

  getElement('frame-time').textContent = `${start}–${+end.toFixed(1)} s`;
  getElement('mesh-note').textContent = mesh.positions ? '' : 'Positions are unknown, so satellites are on a grid that wraps at its edges.';
  getElement('legend').style.background = `linear-gradient(90deg, ${[0, 0.25, 0.5, 0.75, 1].map(getUtilizationColor)})`;
  fillTable('bottlenecks', ['Fullest links', 'Rate', 'Used'], links.slice(-BOTTLENECK_COUNT).reverse().map((link) => [
    `${mesh.nodes[link.sender].name} → ${mesh.nodes[link.peer].name}`,
    formatRate((8 * link.sentBytes) / (end - start)),
    formatPercent(link.utilization),
  ]));
}
