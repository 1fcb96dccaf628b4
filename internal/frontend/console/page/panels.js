// Everything around the map that is words and figures.
import {$, ago, bar, bitRate, bytes, figure, html, millis, percent, plural, sum, svg} from './format.js';
import {kindsAt, readsAt, troubled, waitMs} from './figures.js';

const SPARK_POINTS = 90, MAX_SITE_ROWS = 50;

const within = ms => (ms === undefined ? '–' : `≤ ${millis(ms)}`);
const diskShares = sites => {
  const disk = sum(sites, site => site.disk_bytes);
  return {floor: sum(sites, site => site.floor_bytes) / disk, demand: sum(sites, site => site.demand_bytes) / disk};
};

export function showSummary({sites, from}) {
  const lost = sites.filter(site => site.unreachable).length, unheard = sites.filter(site => site.age_ms < 0 && !site.unreachable).length;
  const silent = sum(sites, site => site.silent?.length), behind = sum(sites, site => site.behind?.length);
  const trouble = [
    lost && `${plural(lost, 'site')} unreachable`, silent && `${plural(silent, 'box', 'boxes')} silent`,
    behind && `${plural(behind, 'box', 'boxes')} behind the ledger`,
  ].filter(Boolean);
  $('#summary').replaceChildren(
    `${plural(sum(sites, site => site.boxes.length), 'box', 'boxes')} in ${plural(sites.length, 'site')}, seen from ${from} · `,
    trouble.length ? html('span', {class: 'bad'}, trouble.join(', ')) : unheard ? `${figure(unheard)} not yet asked` : 'all answering');
}

export class Tiles {
  history = {};

  tile(id, headline, detail, point) {
    const tile = $(`#${id}`);
    $('b', tile).textContent = headline;
    $('p', tile).textContent = detail;
    if (point !== undefined) {
      const points = (this.history[id] = [...(this.history[id] ?? []).slice(1 - SPARK_POINTS), point]);
      const top = Math.max(...points) || 1, first = SPARK_POINTS - points.length;
      const line = points.map((y, i) => `L${first + i} ${(10 - (y / top) * 9).toFixed(2)}`).join('');
      const chart = $('svg', tile);
      chart.setAttribute('viewBox', `1 0 ${SPARK_POINTS - 2.5} 10.5`);
      chart.setAttribute('preserveAspectRatio', 'none');
      chart.replaceChildren(svg('path', {d: `M${first} 12${line}V12`}));
    }
    return tile;
  }

  show(picture) {
    const {sites} = picture, live = sites.filter(site => !site.unreachable);
    const reads = sum(live, readsAt), refused = sum(live, site => site.refused), served = sum(live, site => site.served_bytes);
    this.tile('reads', `${figure(reads)} /s`, `${bitRate(served)} served${refused ? `, ${figure(refused)}/s refused` : ''}`, reads);
    const [p50, p99, p999] = [0.5, 0.99, 0.999].map(share => waitMs(picture, live, share));
    this.tile('wait', within(p99), `p50 ${within(p50)} · p99.9 ${within(p999)}`, p99 ?? 0);
    const [box, site, remote] = ['box', 'site', 'remote'].map(source => sum(live, s => s.reads?.[source]) / reads);
    bar($('.bar', this.tile('near', percent(box + site), `${percent(box)} from the very box`)), {box, site, remote});
    const uplink = sum(live, s => s.uplink_bytes);
    this.tile('links', bitRate(uplink), served ? `${percent(uplink / served)} of what is served` : 'nothing served', uplink);
    const floor = sum(sites, s => s.floor_bytes), demand = sum(sites, s => s.demand_bytes);
    const disk = this.tile('disk', bytes(floor + demand), `of ${bytes(sum(sites, s => s.disk_bytes))} · ${bytes(floor)} is floor`);
    bar($('.bar', disk), diskShares(sites));
    const short = live.filter(s => s.below_floor), below = sum(short, s => s.below_floor);
    const where = short.slice(0, 4).map(s => s.name).join(', ') + (short.length > 4 ? '…' : '');
    const tile = this.tile('floor', below ? plural(below, 'copy', 'copies') : 'None',
      below ? `lacking companions, at ${where}` : 'by the boxes that answered');
    $('b', tile).classList.toggle('bad', below > 0);
  }
}

export function showObject({sites, object}, name) {
  const kinds = sites.flatMap(kindsAt), count = kind => kinds.filter(k => k === kind).length;
  const floor = sum(sites, site => site.copies?.filter(c => c.kind === 'floor' && c.version === object?.version).length);
  $('#object').textContent = !object ? (name ? 'no such object' : '') : [
    `version ${object.version}`, bytes(object.bytes), `${floor} on the floor`, `${count('demand')} for demand`,
    count('running') && `running on ${count('running')}`,
  ].filter(Boolean).join(' · ');
}

// showSites lists the sites: a few in order, or the troubled and then the busiest of many.
export function showSites(picture, chosen) {
  let {sites} = picture;
  if (sites.length > 12) sites = sites.toSorted((a, b) => troubled(b) - troubled(a) || readsAt(b) - readsAt(a)).slice(0, MAX_SITE_ROWS);
  $('#busiest tbody').replaceChildren(...sites.map(site => html('tr', {'data-site': site.name, class: site.name === chosen ? 'chosen' : ''},
    html('td', {class: troubled(site) ? 'bad' : ''}, site.name),
    ...(site.unreachable ? [html('td', {colspan: 3, class: 'bad'}, 'unreachable')] :
      [figure(readsAt(site)), within(waitMs(picture, [site], 0.99)), bitRate(site.uplink_bytes ?? 0)].map(text => html('td', {}, text))),
    html('td', {title: `${bytes(site.floor_bytes + site.demand_bytes)} of ${bytes(site.disk_bytes)}`}, bar(html('div', {class: 'bar'}), diskShares([site]))))));
}

// showSite says what each of the chosen site's boxes has of the watched name, and why.
export function showSite(site) {
  $('#site').hidden = !site;
  if (!site) return;
  const kinds = kindsAt(site);
  const rows = site.boxes.map((box, i) => {
    const copies = (site.copies ?? []).filter(copy => copy.box === box);
    const said = copies.map(c => `${c.kind}, version ${c.version}${c.bytes ? `, ${bytes(c.bytes)}` : ''}${c.reason ? `: ${c.reason}` : ''}`);
    if (site.behind?.includes(box)) said.push('behind the ledger');
    return html('li', {class: kinds[i]}, `${box} `, html('span', {}, said.join('; ') || (kinds[i] === 'silent' ? 'silent' : 'no copy')));
  });
  const heard = site.age_ms < 0 ? 'not heard from' : `heard ${ago(site.age_ms)} ago`;
  $('#site').replaceChildren(html('h2', {}, `At ${site.name}`, html('label', {}, heard)), html('ul', {}, ...rows));
}

export function showDecisions(decisions, nowMs) {
  $('#decisions').replaceChildren(...decisions.map(d => html('li', {},
    html('em', {class: d.rule}, d.rule), html('b', {}, d.box),
    html('a', {href: `#${encodeURIComponent(d.name)}`, title: `Watch ${d.name}`}, d.name),
    html('time', {}, ago(nowMs - d.unix_ms)), html('p', {}, d.reason))));
}
