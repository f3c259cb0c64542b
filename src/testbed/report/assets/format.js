// Formats values, and builds elements. Text from the record enters the page only as text nodes.
const getElement = (id) => document.getElementById(id);

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

function fillTable(id, header, rows) {
  const createRow = (tag, cells) => createElement('tr', ...cells.map((cell) => createElement(tag, cell)));
  getElement(id).replaceChildren(createRow('th', header), ...rows.map((cells) => createRow('td', cells)));
}

function fillList(id, items) {
  getElement(id).replaceChildren(...items.map((item) => createElement('li', item)));
}

function formatRate(bitsPerSecond) {
  const power = Math.min(4, Math.max(0, Math.floor(Math.log10(bitsPerSecond) / 3)));
  return `${+(bitsPerSecond / 1000 ** power).toPrecision(3)} ${['', 'k', 'M', 'G', 'T'][power]}bit/s`;
}

const formatSeconds = (seconds) => (seconds === null ? '–' : `${+seconds.toPrecision(3)} s`);
const formatPercent = (fraction) => (fraction === null ? '–' : `${+(100 * fraction).toFixed(1)}%`);
const formatCount = (count) => count.toLocaleString('en');
const formatQuantity = (count, plural) => `${formatCount(count)} ${count === 1 ? plural.replace(/s$/, '') : plural}`;
