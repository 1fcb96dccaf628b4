// The lists of sites and of boxes, which are searched, sorted and paged in the browser.
import {ago, bar, bitRate, byName, bytes, figure, html, millis, percent, plural, siteLink, update, within} from './format.js';
import {waitMs} from './figures.js';
import {stateClass, versionName} from './overview.js';

const PAGE_ROWS = 100;

// A column has a title and a value to sort by, and may have a cell to show instead. Words sort up at first, and figures down.
// What is not known has no value, and comes last either way.
class Table {
  page = 0;

  constructor(root, {nouns, columns, words}) {
    Object.assign(this, {root, nouns, columns, words, by: columns.indexOf(STATE), reversed: false});
    root.onclick = event => {
      const {sort, turn} = event.target.closest('button')?.dataset ?? {};
      if (sort) Object.assign(this, {by: Number(sort), reversed: this.by === Number(sort) && !this.reversed, page: 0});
      if (turn) this.page += Number(turn);
      if (!sort && !turn) return;
      this.show(this.rows, this.query, this.picture);
      root.querySelector('div').scrollTop = 0;
    };
  }

  show(rows, query, picture) {
    if (query !== this.query) this.page = 0;
    Object.assign(this, {rows, query, picture});
    const wanted = query.toLowerCase().split(/\s+/), sorted = this.columns[this.by], sign = this.reversed ? -1 : 1;
    const compare = (a, b) => (a === undefined || b === undefined ? (a === undefined) - (b === undefined) : sign * (sorted.text ? byName(a, b) : b - a));
    const found = rows
      .filter(row => wanted.every(word => this.words(row).toLowerCase().includes(word)))
      .map(row => ({row, value: sorted.value(row, picture), name: this.columns[0].value(row)}))
      .sort((a, b) => compare(a.value, b.value) || byName(a.name, b.name));
    const lastPage = Math.max(0, Math.ceil(found.length / PAGE_ROWS) - 1);
    this.page = Math.min(Math.max(this.page, 0), lastPage);
    const first = this.page * PAGE_ROWS, shown = found.slice(first, first + PAGE_ROWS);

    const turn = (by, text, possible) => html('button', {'data-turn': by, ...(possible ? {} : {disabled: ''})}, text);
    const pager = lastPage ? [`${figure(first + 1)}–${figure(first + shown.length)} `, turn(-1, 'Previous', first), turn(1, 'Next', this.page < lastPage)] : [];
    const heads = this.columns.map((column, i) => html('th', {
      class: column.text || column === STATE ? 'text' : '',
      ...(i === this.by ? {'aria-sort': Boolean(column.text) === this.reversed ? 'descending' : 'ascending'} : {}),
    }, html('button', {'data-sort': i}, column.title)));
    const cells = row => this.columns.map((column, i) => {
      const value = column.value(row, picture);
      return html('td', {class: heads[i].className}, value === undefined ? '–' : column.cell?.(value, row) ?? value);
    });
    update(this.root,
      html('h2', {}, `${found.length < rows.length ? `${figure(found.length)} of ` : ''}${plural(rows.length, ...this.nouns)}`, html('small', {}, ...pager)),
      html('div', {}, html('table', {}, html('thead', {}, html('tr', {}, ...heads)), html('tbody', {}, ...shown.map(({row}) => html('tr', {}, ...cells(row)))))));
  }
}

const STATE = {title: 'state', value: row => row.rank ?? (row.state === 'ok' ? 0 : 0.5), cell: (_, row) => html('span', {class: `state ${stateClass(row)}`}, row.state)};
const traffic = known => [
  {title: 'requests/s', value: row => (known(row) ? row.requests ?? 0 : undefined), cell: figure},
  {title: 'errors', value: row => (known(row) ? row.errors / row.requests || 0 : undefined), cell: x => html('span', {class: x ? 'bad' : ''}, percent(x))},
];
const disk = [
  {title: 'floor of disk', value: row => (row.disk_bytes ? (row.floor_bytes ?? 0) / row.disk_bytes : undefined), cell: (share, row) =>
    html('span', {class: 'gauge', title: `${bytes(row.floor_bytes ?? 0)} of floor copies, and ${bytes(row.demand_bytes ?? 0)} for demand`},
      percent(share), bar(html('span', {class: 'bar'}), {floor: share, demand: row.demand_bytes / row.disk_bytes}))},
  {title: 'disk', value: row => row.disk_bytes || undefined, cell: bytes},
];

const answers = site => site.age_ms >= 0 && !site.unreachable;

export const siteTable = root => new Table(root, {
  nouns: ['site'],
  words: site => `${site.name} ${site.state} ${site.severity ?? ''} ${site.boxes.join(' ')}`,
  columns: [
    {title: 'site', text: true, value: site => site.name, cell: name => siteLink(name)},
    STATE,
    {title: 'boxes', value: site => site.boxes.length, cell: (n, site) => (site.silent && answers(site) ? `${n - site.silent.length} of ${n}` : figure(n))},
    ...traffic(answers),
    {title: 'wait, p99', value: (site, picture) => waitMs(picture, [site], 0.99), cell: within},
    {title: 'uplink out', value: site => (answers(site) ? site.uplink_bytes ?? 0 : undefined), cell: bitRate},
    ...disk,
    {title: 'expected', value: ({expected}) => expected && (expected.needed_bytes ? expected.held_bytes / expected.needed_bytes : 1), cell: (_, {expected}) =>
      html('span', {class: expected.no_room_bytes ? 'bad' : '', title: expected.state}, `${bytes(expected.held_bytes)} of ${bytes(expected.needed_bytes)}`)},
    {title: 'round trip', value: site => site.distance_ms, cell: millis},
    {title: 'heard', value: site => (site.age_ms < 0 ? undefined : site.age_ms), cell: ms => `${ago(ms)} ago`},
  ],
});

function clock(_, {clock_ahead_ms: ms = 0}) {
  const size = Math.abs(ms);
  return html('span', {class: size < 1000 ? '' : 'bad'}, `${ms < 0 ? '−' : ms ? '+' : ''}${size < 90_000 ? millis(size) : ago(size)}`);
}

export const boxTable = root => new Table(root, {
  nouns: ['box', 'boxes'],
  words: box => `${box.box} ${box.site} ${box.role} ${box.state} ${box.severity ?? ''} ${box.heard ? versionName(box.version) : ''}`,
  columns: [
    {title: 'box', text: true, value: box => box.box},
    STATE,
    {title: 'site', text: true, value: box => box.site, cell: name => siteLink(name)},
    {title: 'role', text: true, value: box => box.role},
    ...traffic(box => box.version),
    {title: 'wait, p99', value: box => box.p99_ms, cell: within},
    ...disk,
    {title: 'clock', value: box => (box.version ? Math.abs(box.clock_ahead_ms ?? 0) : undefined), cell: clock},
    {title: 'up for', value: box => (box.version ? box.uptime_s ?? 0 : undefined), cell: seconds => ago(seconds * 1000)},
    {title: 'version', text: true, value: box => (box.heard ? versionName(box.version) : undefined)},
  ],
});
