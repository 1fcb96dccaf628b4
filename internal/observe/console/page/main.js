// Asks for the picture once a second while the tab is in view, and hands it to the view that the address names.
import {$, address, byName, html} from './format.js';
import {SiteMap} from './map.js';
import {Trail} from './trail.js';
import {Tiles, showSummary} from './tiles.js';
import {showDecisions, showObject, showSite} from './objects.js';
import {showBusiest, showFindings, showFleet} from './overview.js';
import {showHour} from './hour.js';
import {showTop} from './top.js';
import {boxTable, siteTable} from './tables.js';

const POLL_MS = 1000, TIMEOUT_MS = 5000, MAX_DECISIONS = 40, FRESH_MS = 20_000;
// The list of every box is large, and so is asked for less often.
const ALL_BOXES_MS = 3000;
// Top asks every box, and some are on metered links, so outside dev it is seldom asked again.
const TOP_MS = 900_000, SOON_TOP_MS = 5000, TOP_TIMEOUT_MS = 60_000, TOP_NAMES = 50;
const VIEWS = ['overview', 'site', 'sites', 'boxes', 'objects', 'top'];

const map = new SiteMap($('#map'), site => go({...here(), name: watched, site: site === here().site ? '' : site}));
const trail = new Trail($('#trail canvas')), tiles = new Tiles(), tables = {sites: siteTable($('#sites')), boxes: boxTable($('#boxes'))};
// dev is what `tidewater dev` says of itself. A box doesn't answer that question, and there are then no controls.
let picture, dev, watched = '', marked = new Set(), boxes = {rows: [], at: 0}, usage = {}, wake = () => {};

// here is what the address says: the view, a site, a name to watch, what to search for, and Top's bucket and span.
function here() {
  const {view, site = '', name = '', q = '', bucket = '', last} = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  return {view: VIEWS.includes(view) ? view : 'overview', site, name, q, bucket, last: last === 'week' ? last : ''};
}
const go = place => (location.hash = address(place));

async function ask(path, query = {}, method = 'GET', timeoutMs = TIMEOUT_MS) {
  const token = sessionStorage.getItem('token');
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    method, headers: token ? {Authorization: `Bearer ${token}`} : {}, signal: AbortSignal.timeout(timeoutMs),
  });
  const body = await response.json();
  if (response.status === 401 || response.status === 403) {
    $('#refusal').textContent = token ? body.detail : '';
    sessionStorage.removeItem('token');
    if (!$('#login').open) $('#login').showModal();
  }
  if (!response.ok) throw new Error(body.detail);
  return body;
}

// complain dims the page, so that an old "Nothing is wrong" isn't believed.
function complain(error) {
  $('main').classList.add('old');
  $('#summary').replaceChildren(html('span', {class: 'bad'}, $('#login').open ? '' : `No answer: ${error.message}`));
}

// askTop is not waited for, since a large network takes seconds to answer.
function askTop() {
  const {site, bucket, last} = here(), query = {site, bucket, hours: last ? 168 : 24, names: TOP_NAMES}, key = address(here());
  if (usage.key === key && (usage.isAwaited || Date.now() - usage.at < (dev || usage.report.error ? SOON_TOP_MS : TOP_MS))) return;
  const asked = (usage = {key, isAwaited: true, report: usage.key === key ? usage.report : undefined});
  ask('v1/top', query, 'GET', TOP_TIMEOUT_MS).catch(error => ({error: error.message}))
    .then(report => Object.assign(asked, {report, isAwaited: false, at: Date.now()})).then(show);
}

async function poll() {
  const {view, site} = here(), name = watched;
  const latest = await ask('console/picture', {name, site});
  if (view === 'site' || (view === 'boxes' && (boxes.site !== site || Date.now() - boxes.at > ALL_BOXES_MS))) {
    boxes = {rows: await ask('console/boxes', {site}), site, at: Date.now()};
  }
  if (here().view === 'top') askTop();
  if (dev) dev = await ask('dev/state');
  if (name !== watched) return;
  picture = {...latest, site};
  for (const list of ['sites', 'decisions', 'versions', 'objects', 'buckets', 'hour']) picture[list] ??= [];
  picture.sites.sort((a, b) => byName(a.name, b.name));
  if (!name) watch(picture.objects[0]?.name ?? picture.decisions[0]?.name ?? '');
  $('main').classList.remove('old');
  tiles.show(picture);
  trail.add(picture);
  show();
  const key = d => `${d.box} ${d.unix_ms}`, mine = picture.decisions.filter(d => d.name === name);
  for (const d of mine) if (!marked.has(key(d)) && picture.unix_ms - d.unix_ms < FRESH_MS) map.ripple(d.site, d.rule);
  marked = new Set(mine.map(key));
}

function show() {
  const {view, site, q} = here();
  $('main').dataset.view = view;
  for (const part of document.querySelectorAll('[data-in]')) part.hidden = !part.dataset.in.split(' ').includes(view);
  for (const tab of $('nav').children) tab.ariaCurrent = tab.dataset.view === (view === 'site' ? 'sites' : view) ? 'page' : null;
  if (!picture) return;
  showSummary(picture);
  const chosen = picture.sites.find(s => s.name === site);
  if (view === 'overview' || view === 'site') {
    // Until the next picture comes, these parts of this one may be about somewhere else.
    const local = picture.site === site ? picture : {hour: [], objects: [], buckets: []};
    showFindings(picture, chosen);
    showHour(local.hour);
    showBusiest(local);
  }
  if (view === 'overview') showFleet(picture);
  if (view === 'top') showTop(usage.key === address(here()) ? usage.report : undefined, here());
  if (view === 'sites') tables.sites.show(picture.sites, q, picture);
  if (view === 'boxes' || view === 'site') tables.boxes.show(boxes.rows.filter(row => !site || row.site === site), q);
  if (view === 'objects') {
    showObject(picture, watched);
    map.show(picture, site);
    trail.show();
    showSite(chosen);
    showDecisions(picture.decisions.filter(d => !$('#only').checked || d.name === watched).slice(0, MAX_DECISIONS), picture.unix_ms);
  }
  $('#controls').hidden = !dev;
  if (!dev) return;
  $('#crowd').textContent = dev.crowd ? 'Stop the crowd' : `Start a crowd${site && ` at ${site}`}`;
  $('#cut').textContent = dev.cut?.length ? `Reconnect ${dev.cut.join(', ')}` : `Cut off ${cutTarget()}`;
}

function watch(name) {
  if (name === watched) return;
  $('#name').value = watched = name;
  trail.clear();
}

function navigate() {
  const {name, q} = here();
  if (name) watch(name);
  $('#search').value = q;
  show();
  wake();
}

function search() {
  const from = here(), to = address({view: from.view === 'sites' ? 'sites' : 'boxes', q: $('#search').value});
  history[from.q ? 'replaceState' : 'pushState'](null, '', to);
  show();
  if (!from.q) wake();
}

const cutTarget = () => here().site || picture.sites.at(-1).name;
const order = (path, query, method) => ask(path, query, method).then(state => (dev = state)).then(show, complain);

async function suggest() {
  const entries = await ask('console/names', {prefix: $('#name').value});
  $('#names').replaceChildren(...entries.map(entry => html('option', {value: entry.name})));
}

$('#crowd').onclick = () => order('dev/crowd', {name: watched, site: here().site}, dev.crowd ? 'DELETE' : 'PUT');
$('#cut').onclick = () => order('dev/cut', dev.cut?.length ? {} : {site: cutTarget()}, 'PUT');
$('#usage-again').onclick = () => {
  usage = {};
  show();
  wake();
};
$('#only').onchange = show;
$('#search').oninput = search;
$('#name').oninput = $('#name').onfocus = () => suggest().catch(complain);
$('#name').onchange = () => go({...here(), name: $('#name').value.trim()});
$('#watch').onsubmit = event => event.preventDefault();
$('#login form').onsubmit = () => sessionStorage.setItem('token', $('#token').value.trim());
window.onhashchange = navigate;

navigate();
dev = await ask('dev/state').catch(() => undefined);
if (!watched && dev?.featured) watch(dev.featured);
for (;;) {
  const pause = new Promise(resolve => setTimeout((wake = resolve), POLL_MS));
  if (!document.hidden && !$('#login').open) await poll().catch(complain);
  await pause;
}
