// A sortable table that creates elements only for the rows that it shows. Its order and length survive a refresh.
const ROW_COUNT_STEP = 200;
const MAX_PRINTED_ROW_COUNT = 600;
const MANY_COLUMNS = 6;
const tableStates = new Map();

// `getValue(row)` orders the rows, and `format(value, row)` returns a cell's text or element.
const makeTextColumn = (label, getValue, format = (value) => value ?? ABSENT) => ({ label, getValue, format });
const makeNumberColumn = (label, getValue, format) => ({ label, getValue, format, isNumber: true });
const makeMeterColumn = (label, getValue, getTone = () => '') =>
  makeNumberColumn(label, getValue, (value, row) => createMeter(value, getTone(value, row)));

// Absent values come last in either direction.
function sortRows(rows, column, isDescending) {
  const compareValues = (first, second) => (typeof first === 'string' ? compareNames(first, second) : first - second);
  return rows
    .map((row) => [column.getValue(row), row])
    .sort(([first], [second]) =>
      isAbsent(first) || isAbsent(second)
        ? isAbsent(first) - isAbsent(second)
        : (isDescending ? -1 : 1) * compareValues(first, second),
    )
    .map(([, row]) => row);
}

function createHeaderCell(id, column, state) {
  const label =
    state.table.isSortable === false
      ? column.label
      : createActionButton('button', [column.label], 'sortTable', id, column.label);
  const cell = setAttributes(createElement(column.isNumber ? 'th.number' : 'th', label), { scope: 'col' });
  if (column.label === state.sortLabel) cell.setAttribute('aria-sort', state.isDescending ? 'descending' : 'ascending');
  return cell;
}

function createRow({ columns, isSelected }, row) {
  return createElement(
    isSelected?.(row) ? 'tr.selected' : 'tr',
    ...columns.map((column) =>
      setAttributes(createElement(column.isNumber ? 'td.number' : 'td', column.format(column.getValue(row), row)), {
        'data-label': column.label,
      }),
    ),
  );
}

// `table` has `columns` and `rows`, and optionally:
// - noun and totalCount: what a row is, in the plural, and how many exist if `rows` is only a selection;
// - rowLimit and printedRowLimit: how many rows appear at first, and on paper;
// - sortLabel and isDescending: the initial order, which is otherwise that of `rows`;
// - emptyText, isSortable and isSelected(row).
function drawTable(id, table) {
  const { columns, rows, noun = 'rows', totalCount = rows.length, printedRowLimit = MAX_PRINTED_ROW_COUNT } = table;
  const state = tableStates.get(id) ?? {
    rowLimit: table.rowLimit ?? 10,
    sortLabel: table.sortLabel,
    isDescending: table.isDescending,
  };
  tableStates.set(id, Object.assign(state, { table }));
  if (rows.length === 0) return setContent(id, ...(table.emptyText ? [createElement('p', table.emptyText)] : []));

  const sortColumn = columns.find((column) => column.label === state.sortLabel);
  const shownRows = (sortColumn ? sortRows(rows, sortColumn, state.isDescending) : rows).slice(
    0,
    Math.max(state.rowLimit, isPrinting() ? printedRowLimit : 0),
  );
  const footer = createElement('p');
  if (shownRows.length < totalCount)
    footer.append(`${formatCount(shownRows.length)} of ${formatQuantity(totalCount, noun)} shown. `);
  const addButton = (text, action) => footer.append(createActionButton('button.link.screen-only', [text], action, id));
  if (shownRows.length + ROW_COUNT_STEP < rows.length) addButton(`Show ${ROW_COUNT_STEP} more`, 'extendTable');
  if (shownRows.length < rows.length)
    addButton(rows.length < totalCount ? `Show ${formatCount(rows.length)}` : 'Show all', 'showAllRows');
  // A call cannot have an argument for each of 100,000 rows.
  const body = createElement('tbody');
  for (const row of shownRows) body.append(createRow(table, row));
  return setContent(
    id,
    createElement(
      columns.length >= MANY_COLUMNS ? 'table.many-columns' : 'table',
      createElement('thead', createElement('tr', ...columns.map((column) => createHeaderCell(id, column, state)))),
      body,
    ),
    footer,
  );
}

ACTIONS.set('sortTable', (id, label) => {
  const state = tableStates.get(id);
  const { isNumber } = state.table.columns.find((column) => column.label === label);
  Object.assign(state, { isDescending: label === state.sortLabel ? !state.isDescending : isNumber, sortLabel: label });
  drawTable(id, state.table);
});

function extendTable(id, rowCount) {
  const state = tableStates.get(id);
  state.rowLimit += rowCount;
  drawTable(id, state.table);
}

ACTIONS.set('extendTable', (id) => extendTable(id, ROW_COUNT_STEP));
ACTIONS.set('showAllRows', (id) => extendTable(id, Infinity));
