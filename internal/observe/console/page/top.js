// What was read in the last day or week: plots by the hour, and lists of sites, buckets and names.
import {$, address, bar, bytes, figure, html, objectLink, percent, plural, update, within} from './format.js';
import {plot} from './plot.js';

const MAX_NAMED = 10, MAX_ROWS = 500;
const CHARTS = [
  {title: 'Reads', colour: 'site', value: h => h.reads, say: figure},
  {title: 'Bytes', colour: 'running', value: h => h.bytes, say: bytes},
  {title: 'Hits', colour: 'demand', value: h => h.hits / h.reads || 0, say: percent},
  {title: 'Wait, p99', colour: 'floor', value: h => h.wait_p99_ms, say: x => within(x || undefined)},
];

const when = time => new Date(time).toLocaleString('en-GB', {weekday: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit'});

// showTop draws a report, or that one is awaited. place is what the address says.
export function showTop(report, place) {
  const link = (change, text, attributes) => html('a', {href: address({...place, ...change}), ...attributes}, text);
  const span = last => link({last}, last || 'day', place.last === last ? {'aria-current': 'true'} : {});
  const without = filter => place[filter] && link({[filter]: ''}, `${filter} ${place[filter]} ✕`, {'aria-current': 'true', title: `Show every ${filter}`});
  update($('#usage-choice'), span(''), span('week'), without('site'), without('bucket'));
  update($('#usage-total'), ...summary(report));

  const {hours = [], sites = [], buckets = [], names = []} = report ?? {};
  update($('#usage .plots'), ...CHARTS.map(chart => plot(chart, hours.map(h => ({x: chart.value(h), tip: `${when(h.name)}: ${chart.say(chart.value(h))}`})), {
    from: hours.length ? when(hours[0].name) : '', empty: hours.length ? 'none' : '',
  })));
  list($('#usage-sites table'), sites, site => link({site}, site));
  list($('#usage-buckets table'), buckets, bucket => (bucket === '_other' ? 'others' : link({bucket}, bucket)));
  list($('#usage-names table'), names, objectLink);
}

function summary(report) {
  if (!report) return ['Asking every box…'];
  if (report.error) return [html('span', {class: 'bad'}, report.error)];
  const {total, silent, boxes} = report, named = silent.slice(0, MAX_NAMED).join(', ') + (silent.length > MAX_NAMED ? ', …' : '');
  return [
    total.reads ? `${plural(total.reads, 'read')} and ${bytes(total.bytes)}; ${percent(total.hits / total.reads)} hits, and ${percent((total.hits + total.site_hits) / total.reads)} in the site. ` : 'Nothing was read. ',
    silent.length && html('span', {class: 'bad'}, `${figure(silent.length)} of ${plural(boxes, 'box', 'boxes')} did not answer, and are not counted: ${named}`),
  ];
}

function list(table, rows, label) {
  const cells = (tag, ...texts) => html('tr', {}, ...texts.map(text => html(tag, {}, ...[text].flat())));
  update(table, rows.length && cells('th', '', 'reads', 'bytes', 'hits', 'wait, p99'), ...rows.slice(0, MAX_ROWS).map(row => cells('td',
    [label(row.name), bar(html('div', {class: 'bar'}), {site: row.reads / rows[0].reads})],
    figure(row.reads), bytes(row.bytes), percent(row.hits / row.reads), within(row.wait_p99_ms || undefined))));
}
