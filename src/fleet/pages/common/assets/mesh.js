// Draws nodes and links on the canvas "mesh", with its legend and the table of the fullest links.
const FULL_UTILIZATION = 0.85;
const IDLE_UTILIZATION = 0.05;
const UTILIZATION_LIMITS = [IDLE_UTILIZATION, 0.3, 0.6, FULL_UTILIZATION, Infinity];
const UTILIZATION_LABELS = ['under 5%', '5–30%', '30–60%', '60–85%', 'over 85%'];
const MAX_SMALL_MESH_NODE_COUNT = 80;
const MAX_LABEL_COUNT = 300;
const MAX_LABEL_LENGTH = 22;
const LABEL_HEIGHT = 13;
const ROW_LABEL_WIDTH = 66;
let drawnNodes = [];

const getUtilizationClass = (utilization) => UTILIZATION_LIMITS.findIndex((limit) => utilization < limit);

function drawLand(context, width, height) {
  context.fillStyle = getColor('land');
  for (const ring of LAND_RINGS) {
    const points = Array.from({ length: ring.length / 2 }, (_, index) => [
      (ring[2 * index] + 180) / 360,
      (90 - ring[2 * index + 1]) / 180,
    ]);
    // The ring of Antarctica circles the globe once, and is closed along the bottom edge.
    const [[startX, startY], turnCount] = [points[0], Math.round(points.at(-1)[0] - points[0][0])];
    if (turnCount !== 0) points.push([startX + turnCount, startY], [startX + turnCount, 1], [startX, 1]);
    context.beginPath();
    for (const shift of [-1, 0, 1]) {
      points.forEach(([x, y], index) => context[index ? 'lineTo' : 'moveTo']((x + shift) * width, y * height));
    }
    context.fill();
  }
}

function drawRowLabels(context, width, height, rows) {
  const [lineColor, textColor] = [getColor('land'), getColor('muted')];
  let previousY = Infinity;
  for (const { label, position } of rows) {
    const y = position * height;
    if (Math.abs(y - previousY) < LABEL_HEIGHT) continue;
    previousY = y;
    context.fillStyle = lineColor;
    context.fillRect(ROW_LABEL_WIDTH - 8, y - 0.5, width - ROW_LABEL_WIDTH, 1);
    context.fillStyle = textColor;
    context.fillText(label, 8, y);
  }
}

// With `wraps`, a link takes the shorter way, which may leave at one edge and enter at the opposite one.
function drawLinks(context, width, height, { links, wraps }, size) {
  UTILIZATION_LIMITS.forEach((_, index) => {
    context.strokeStyle = getColor(`load-${index}`);
    context.lineWidth = size * (0.45 + 0.4 * index);
    for (const {
      sender: { point: from },
      peer: { point: to },
      utilization,
    } of links) {
      if (!from || !to || getUtilizationClass(utilization) !== index) continue;
      const [shiftX, shiftY] = to.map((value, axis) => (wraps ? Math.round(value - from[axis]) : 0));
      context.beginPath();
      context.moveTo(from[0] * width, from[1] * height);
      context.lineTo((to[0] - shiftX) * width, (to[1] - shiftY) * height);
      if (shiftX || shiftY) {
        context.moveTo((from[0] + shiftX) * width, (from[1] + shiftY) * height);
        context.lineTo(to[0] * width, to[1] * height);
      }
      context.stroke();
    }
  });
}

function drawNodes(context, nodes, size) {
  const colors = Object.fromEntries(['node', 'sea', 'text', 'bad', 'accent'].map((name) => [name, getColor(name)]));
  const loadColors = UTILIZATION_LIMITS.map((_, index) => getColor(`load-${index}`));
  const paintPath = (path, fillStyle, strokeStyle, lineWidth) => {
    Object.assign(context, { fillStyle, strokeStyle, lineWidth });
    context.fill(path);
    if (lineWidth) context.stroke(path);
  };
  const createCircle = (x, y, radius) => {
    const path = new Path2D();
    path.arc(x, y, radius, 0, 2 * Math.PI);
    return path;
  };
  for (const { x, y, role, utilization, fault, isSelected } of nodes) {
    const radius = Math.max(3.5, Math.min(7, 5.5 * size));
    if (isSelected) paintPath(createCircle(x, y, radius + 4), colors.sea, colors.accent, 2);
    if (role === 'station') {
      const triangle = new Path2D(`M${x} ${y - radius} l${radius} ${1.75 * radius} h${-2 * radius} z`);
      paintPath(
        triangle,
        isAbsent(utilization) ? colors.sea : loadColors[getUtilizationClass(utilization)],
        colors.text,
        1,
      );
    } else if (role === 'ground') {
      paintPath(new Path2D(`M${x - 4} ${y - 4} h8 v8 h-8 z`), colors.text);
    } else {
      paintPath(createCircle(x, y, 1.6 * size), colors.node);
    }
    if (!fault) continue;
    const cross = new Path2D(
      `M${x - radius} ${y - radius} l${2 * radius} ${2 * radius} m0 ${-2 * radius} l${-2 * radius} ${2 * radius}`,
    );
    paintPath(cross, colors.sea, colors.sea, 5);
    paintPath(cross, colors.bad, colors.bad, 2.2);
  }
}

// Labels the nodes in their order, and omits a label that would overlap another, a labeled node or the edge.
function drawLabels(context, width, height, nodes, hasRows) {
  const boxes = nodes.map(({ x, y }) => ({ left: x - 5, top: y - 5, right: x + 5, bottom: y + 5 }));
  const isFree = (box) =>
    box.left >= (hasRows ? ROW_LABEL_WIDTH - 10 : 2) &&
    box.right <= width - 2 &&
    box.top >= 0 &&
    box.bottom <= height &&
    boxes.every(
      (other) =>
        other.left >= box.right || other.right <= box.left || other.top >= box.bottom || other.bottom <= box.top,
    );
  const colors = { fault: getColor('bad'), satellite: getColor('muted'), other: getColor('text') };
  Object.assign(context, { strokeStyle: getColor('sea'), lineWidth: 3, lineJoin: 'round' });
  for (const { x, y, name, role, fault, isSelected } of nodes) {
    const gap = isSelected ? 13 : 8;
    const text = name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name;
    const textWidth = context.measureText(text).width + 4;
    const [below, above] = [15, -15].map((offsetY) => [-textWidth / 2, offsetY]);
    const box = (hasRows && role !== 'satellite' ? [below] : [[gap, 0], [-gap - textWidth, 0], below, above])
      .map(([offsetX, offsetY]) => [x + offsetX, y + offsetY - LABEL_HEIGHT / 2])
      .map(([left, top]) => ({ left, top, right: left + textWidth, bottom: top + LABEL_HEIGHT }))
      .find(isFree);
    if (!box) continue;
    boxes.push(box);
    context.fillStyle = fault ? colors.fault : (colors[role] ?? colors.other);
    for (const method of ['strokeText', 'fillText']) context[method](text, box.left + 2, box.top + LABEL_HEIGHT / 2);
  }
}

// `mesh` has:
// - nodes: [{ name, role, point, fault, utilization, isSelected }], where `point` is absent or [x, y] as fractions of
//   the canvas, `fault` is a text, and a station without contact has no `utilization`;
// - links: [{ sender, peer, rate, utilization }], whose ends are such nodes;
// - faultLabel, and optionally isMap, wraps and rows: [{ label, position }].
function drawMesh(mesh) {
  const canvas = getElement('mesh');
  canvas.classList.toggle('map', Boolean(mesh.isMap));
  const [width, height, pixelRatio] = [canvas.clientWidth, canvas.clientHeight, Math.max(2, devicePixelRatio)];
  Object.assign(canvas, { width: width * pixelRatio, height: height * pixelRatio });
  const context = canvas.getContext('2d');
  context.scale(pixelRatio, pixelRatio);
  Object.assign(context, { font: `10.5px ${FONT_FAMILY}`, textBaseline: 'middle', fillStyle: getColor('sea') });
  context.fillRect(0, 0, width, height);
  if (mesh.isMap) drawLand(context, width, height);
  drawRowLabels(context, width, height, mesh.rows ?? []);

  const getImportance = (node) => (node.isSelected ? 3 : node.fault ? 2 : +(node.role !== 'satellite'));
  drawnNodes = mesh.nodes
    .filter((node) => node.point)
    .map((node) => Object.assign(node, { x: node.point[0] * width, y: node.point[1] * height }))
    .sort((first, second) => getImportance(first) - getImportance(second));
  const size = Math.max(0.45, Math.min(1.8, width / 36 / Math.sqrt(drawnNodes.length)));
  drawLinks(context, width, height, mesh, size);
  drawNodes(context, drawnNodes, size);
  const isSmall = drawnNodes.length <= MAX_SMALL_MESH_NODE_COUNT * (width / 900) ** 2;
  const minImportance = isSmall ? 0 : width < 500 && mesh.isMap ? 2 : 1;
  drawLabels(
    context,
    width,
    height,
    drawnNodes
      .filter((node) => getImportance(node) >= minImportance)
      .reverse()
      .slice(0, MAX_LABEL_COUNT),
    Boolean(mesh.rows),
  );

  const faultCount = mesh.nodes.filter((node) => node.fault).length;
  setContent(
    'mesh-legend',
    'Link used:',
    ...UTILIZATION_LABELS.map((label, index) => createLegendItem('line', `load-${index}`, label)),
    createLegendItem('▲', 'text', 'Station'),
    createLegendItem('△', 'text', 'Station without contact'),
    ...(faultCount > 0 ? [createLegendItem('✕', 'bad', `${mesh.faultLabel} (${formatCount(faultCount)})`)] : []),
  );
}

function drawFullestLinks(links, totalCount) {
  drawTable('links', {
    columns: [
      makeTextColumn('Fullest links', (link) => `${link.sender.name} → ${link.peer.name}`),
      makeNumberColumn('Rate', (link) => link.rate, formatRate),
      makeNumberColumn('Used', (link) => link.utilization, formatPercent),
    ],
    rows: [...links].sort((first, second) => second.utilization - first.utilization),
    noun: 'links',
    totalCount,
    rowLimit: 13,
    printedRowLimit: 13,
    isSortable: false,
    emptyText: 'No link is up.',
  });
}

// Returns the node under the pointer, if any.
function findPointedNode({ offsetX, offsetY }) {
  const getDistance = (node) => Math.hypot(node.x - offsetX, node.y - offsetY);
  return drawnNodes
    .filter((node) => getDistance(node) < 12)
    .sort((first, second) => getDistance(first) - getDistance(second))[0];
}

getElement('mesh')?.addEventListener('pointermove', (event) => {
  const node = findPointedNode(event);
  event.target.title = node ? [node.name, node.fault].filter(Boolean).join(': ') : '';
});
