// Asks for the picture once a second while the tab is in view, and hands it to the map and the panels.
import {$, html} from './format.js';
import {SiteMap} from './map.js';
import {Trail} from './trail.js';
import {Tiles, showDecisions, showObject, showSite, showSites, showSummary} from './panels.js';

const POLL_MS = 1000, TIMEOUT_MS = 5000, MAX_DECISIONS = 40, FRESH_MS = 20_000;

const map = new SiteMap($('#map'), choose), trail = new Trail($('#trail canvas')), tiles = new Tiles();
// dev is what `tidewater dev` says of itself. A box doesn't answer that question, and there are then no controls.
let picture, dev, chosen = '', marked = new Set();

function watched() {
  try {
    return decodeURIComponent(location.hash.slice(1));
  } catch {
    return '';
  }
}
const watch = name => (location.hash = encodeURIComponent(name));

async function ask(path, query = {}, method = 'GET') {
  const token = sessionStorage.getItem('token');
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    method, headers: token ? {Authorization: `Bearer ${token}`} : {}, signal: AbortSignal.timeout(TIMEOUT_MS),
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

function complain(error) {
  $('#summary').replaceChildren(html('span', {class: 'bad'}, $('#login').open ? '' : `No answer: ${error.message}`));
}

async function poll() {
  const name = watched();
  const latest = await ask('console/picture', {name, site: chosen});
  if (dev) dev = await ask('dev/state');
  if (name !== watched()) return;
  picture = {...latest, sites: latest.sites ?? [], decisions: latest.decisions ?? []};
  if (!name && picture.decisions.length) watch(picture.decisions[0].name);
  tiles.show(picture);
  trail.add(picture);
  show();
  const key = d => `${d.box} ${d.unix_ms}`, mine = picture.decisions.filter(d => d.name === name);
  for (const d of mine) if (!marked.has(key(d)) && picture.unix_ms - d.unix_ms < FRESH_MS) map.ripple(d.site, d.rule);
  marked = new Set(mine.map(key));
}

function show() {
  if (!picture) return;
  showSummary(picture);
  showObject(picture, watched());
  map.show(picture, chosen);
  showSites(picture, chosen);
  showSite(picture.sites.find(site => site.name === chosen));
  showDecisions(picture.decisions.filter(d => !$('#only').checked || d.name === watched()).slice(0, MAX_DECISIONS), picture.unix_ms);
  $('#controls').hidden = !dev;
  if (!dev) return;
  $('#crowd').textContent = dev.crowd ? 'Stop the crowd' : `Start a flash crowd ${chosen ? `at ${chosen}` : 'everywhere'}`;
  $('#cut').textContent = dev.cut?.length ? `Reconnect ${dev.cut.join(', ')}` : `Cut off ${cutTarget()}`;
}

function choose(site) {
  chosen = site === chosen ? '' : site;
  show();
}

const cutTarget = () => chosen || picture.sites.at(-1).name;
const order = (path, query, method) => ask(path, query, method).then(state => (dev = state)).then(show, complain);

async function suggest() {
  const entries = await ask('console/names', {prefix: $('#name').value});
  $('#names').replaceChildren(...entries.map(entry => html('option', {value: entry.name})));
}

$('#crowd').onclick = () => order('dev/crowd', {name: watched(), site: chosen}, dev.crowd ? 'DELETE' : 'PUT');
$('#cut').onclick = () => order('dev/cut', dev.cut?.length ? {} : {site: cutTarget()}, 'PUT');
$('#only').onchange = show;
$('#busiest tbody').onpointerdown = event => choose(event.target.closest('tr').dataset.site);
$('#name').oninput = $('#name').onfocus = () => suggest().catch(complain);
$('#name').onchange = () => watch($('#name').value.trim());
$('#watch').onsubmit = event => event.preventDefault();
$('#login form').onsubmit = () => sessionStorage.setItem('token', $('#token').value.trim());
window.onhashchange = () => {
  $('#name').value = watched();
  trail.clear();
};

dev = await ask('dev/state').catch(() => undefined);
if (!watched() && dev?.featured) watch(dev.featured);
$('#name').value = watched();
for (;;) {
  const pause = new Promise(resolve => setTimeout(resolve, POLL_MS));
  if (!document.hidden && !$('#login').open) await poll().catch(complain);
  await pause;
}
