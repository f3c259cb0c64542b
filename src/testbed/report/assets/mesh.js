// The mesh in one time interval: on a world map if positions are known, otherwise with one column per domain.
const BOTTLENECK_COUNT = 13;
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
  [...domains.values()].forEach((members, domain) => {
    const columnCount = Math.max(1, Math.floor(Math.sqrt(members.length / domains.size) + 0.2));
    const rowCount = Math.ceil(members.length / columnCount);
    members.forEach((node, index) => {
      const x = (domain + (Math.floor(index / rowCount) + 0.5) / columnCount) / domains.size;
      points[node] = [x, 0.03 + (0.94 * ((index % rowCount) + 0.5)) / rowCount];
    });
  });
  for (const { sender, peer } of links) points[peer] ??= [points[sender][0] + 0.018, points[sender][1] + 0.018];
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

function drawLink(context, from, to, utilization) {
  context.strokeStyle = getUtilizationColor(utilization);
  context.lineWidth = 1.2 + 3 * utilization;
  const [x, y] = to.map((value, axis) => value - Math.round(value - from[axis]));
  for (const shift of new Set([0, to[1] - y])) {
    traceWrappedPath(context, [[from[0], from[1] + shift], [x, y + shift]]);
    context.stroke();
  }
}

function drawNode(context, point, isStation) {
  const [x, y] = [point[0] * context.canvas.width, point[1] * context.canvas.height];
  context.fillStyle = isStation ? 'white' : '#b9c7dc';
  context.beginPath();
  if (isStation) [[0, -11], [10, 7], [-10, 7]].forEach(([dx, dy]) => context.lineTo(x + dx, y + dy));
  else context.arc(x, y, 3, 0, 2 * Math.PI);
  context.fill();
}

function drawMesh(mesh, frame) {
  const context = getElement('mesh').getContext('2d');
  const links = mesh.links[frame].map(([sender, peer, sentBytes, linkBytes]) =>
    ({ sender, peer, sentBytes, utilization: Math.min(1, sentBytes / Math.max(1, linkBytes)) }));
  const points = mesh.positions ? computeMapLayout(mesh, frame) : computeDomainLayout(mesh, links);
  links.sort((first, second) => first.utilization - second.utilization);
  context.clearRect(0, 0, context.canvas.width, context.canvas.height);
  if (mesh.positions) drawLand(context);
  for (const { sender, peer, utilization } of links) {
    if (points[sender] && points[peer]) drawLink(context, points[sender], points[peer], utilization);
  }
  points.forEach((point, node) => point && drawNode(context, point, mesh.nodes[node].role === 'station'));

  getElement('frame-time').textContent = `${frame * mesh.frame_s}–${(frame + 1) * mesh.frame_s} s`;
  getElement('mesh-note').textContent = mesh.positions ? '' : 'Positions are unknown, so the layout follows the domains.';
  getElement('legend').style.background = `linear-gradient(90deg, ${[0, 0.25, 0.5, 0.75, 1].map(getUtilizationColor)})`;
  fillTable('bottlenecks', ['Fullest links', 'Rate', 'Used'], links.slice(-BOTTLENECK_COUNT).reverse().map((link) => [
    `${mesh.nodes[link.sender].name} → ${mesh.nodes[link.peer].name}`,
    formatRate((8 * link.sentBytes) / mesh.frame_s),
    formatPercent(link.utilization),
  ]));
}
