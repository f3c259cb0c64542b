// Builds and updates elements. Data enters a page only as text nodes and attribute values, and each page's
// Content-Security-Policy makes the browser refuse any assignment of markup.
const getElement = (id) => document.getElementById(id);
const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
const isPrinting = () => document.documentElement.classList.contains('printing');
const FONT_FAMILY = 'Inter, system-ui, sans-serif';

// `selector` is a tag with optional classes, as in "span.status.good".
function createElement(selector, ...children) {
  const [tag, ...classNames] = selector.split('.').filter(Boolean);
  const element = document.createElement(tag);
  if (classNames.length > 0) element.classList.add(...classNames);
  element.append(...children);
  return element;
}

function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

// A button is never reused for another action or row, because the focus or a click in progress would move with it.
const isReusable = (current, next) =>
  current instanceof Element &&
  current.nodeName === next.nodeName &&
  !next.hasAttribute('style') &&
  current.dataset.action === next.dataset.action &&
  current.dataset.parameters === next.dataset.parameters;

// Changes only what differs, so that a refresh keeps the focus, the selected text and a click in progress.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const [current, next] = [parent.childNodes[index], child instanceof Node ? child : new Text(child)];
    if (!current) return parent.append(next);
    if (current.isEqualNode(next)) return undefined;
    if (!isReusable(current, next)) return current.replaceWith(next);
    for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
    for (const { name, value } of next.attributes) current.setAttribute(name, value);
    return updateChildren(current, [...next.childNodes]);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const setContent = (id, ...children) => updateChildren(getElement(id), children);
const fillList = (id, items) => setContent(id, ...items.map((item) => createElement('li', item)));
// A `tone` is "good", "warning", "bad", "muted" or empty.
const createStatus = (text, tone = '') => createElement(`span.status.${tone}`, text);
const createAnnotated = (content, note) =>
  createElement('span', content, ...(note ? [createElement('small', note)] : []));

function setBadge(id, text, tone) {
  getElement(id).className = `badge ${tone}`;
  setContent(id, text);
}

// `options` are [value, label]. The selection stays while it is among them.
function fillSelect(id, options) {
  const select = getElement(id);
  const selected = select.value;
  updateChildren(
    select,
    options.map(([value, label]) => new Option(label, value)),
  );
  select.value = options.some(([value]) => value === selected) ? selected : options[0][0];
}

function createMeter(fraction, tone = '') {
  if (isAbsent(fraction)) return ABSENT;
  const fill = createElement('i');
  fill.style.width = formatPercent(Math.min(1, fraction));
  return createElement(
    `span.meter.${tone}`,
    createElement('span', fill),
    createElement('span', formatPercent(fraction)),
  );
}

function drawFigures(id, figures) {
  setContent(
    id,
    ...figures.map(({ label, value, detail, tone = '' }) =>
      createElement(
        'div',
        createElement('dt', label),
        createElement(`dd.${tone}`, value, createElement('small', detail)),
      ),
    ),
  );
}

// A button names its handler in this map instead of having a listener, because updateChildren() reuses elements.
const ACTIONS = new Map();

function createActionButton(selector, children, action, ...parameters) {
  const attributes = { type: 'button', 'data-action': action, 'data-parameters': JSON.stringify(parameters) };
  return setAttributes(createElement(selector, ...children), attributes);
}

const createLink = (text, action, ...parameters) => createActionButton('button.link', [text], action, ...parameters);

document.addEventListener('click', (event) => {
  const { action, parameters } = event.target.closest('[data-action]')?.dataset ?? {};
  if (action) ACTIONS.get(action)(...JSON.parse(parameters ?? '[]'));
});

// Calls `drawPage` whenever the width, the color scheme or the medium changes.
function redrawOnDisplayChange(drawPage) {
  const setPrinting = (isActive) => {
    document.documentElement.classList.toggle('printing', isActive);
    drawPage();
    for (const chart of Object.values(Chart.instances)) chart.resize();
  };
  addEventListener('beforeprint', () => setPrinting(true));
  addEventListener('afterprint', () => setPrinting(false));
  addEventListener('resize', () => drawPage());
  matchMedia('(prefers-color-scheme: dark)').addEventListener('change', () => drawPage());
}
