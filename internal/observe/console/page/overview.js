// The first page: what is wrong, every site at a glance, the versions, and what is busiest.
import {$, address, bar, bitRate, figure, html, objectLink, percent, plural, siteLink, sum, update} from './format.js';

const MAX_NAMED = 12, MAX_LABELLED_CELLS = 60;

// showFindings lists what is wrong, at one site or in the whole network. The box has put the worst first.
export function showFindings({findings, sites}, site) {
  const siteOf = new Map(findings.length ? sites.flatMap(s => s.boxes.map(box => [box, s.name])) : []);
  if (site) findings = findings.filter(f => f.sites?.includes(site.name) || f.boxes?.some(box => siteOf.get(box) === site.name));
  const unheard = (site ? [site] : sites).filter(s => s.state === 'not known').length;
  update($('#findings h2'), site ? `At ${site.name}` : 'What is wrong',
    site ? html('small', {}, html('a', {href: address({view: 'objects', site: site.name})}, 'see it on the map')) : html('small', {}, 'worst first'));

  const items = findings.map(f => {
    const links = [...(f.sites ?? []).map(name => [name, name]), ...(f.boxes ?? []).map(box => [siteOf.get(box), box])];
    const more = links.length > MAX_NAMED && html('a', {href: address({view: f.sites ? 'sites' : 'boxes'})}, `and ${figure(links.length - MAX_NAMED)} more`);
    const named = f.severity === 'notice' && more ? [] : [...links.slice(0, MAX_NAMED).map(([at, name]) => siteLink(at, name)), more || ''];
    return html('li', {class: f.severity, 'data-kind': f.kind},
      html('em', {}, f.severity), html('h3', {}, links.length === 1 ? siteLink(links[0][0], f.title) : f.title),
      html('p', {}, `${f.detail ?? ''} `, html('span', {}, f.advice)), links.length > 1 ? html('p', {class: 'names'}, ...named) : '');
  });
  if (!findings.some(f => f.severity !== 'notice')) {
    items.unshift(unheard ?
      html('li', {class: 'notice'}, html('em', {}, 'asking'), html('h3', {}, 'Nothing wrong so far'), html('p', {}, `Yet to hear from ${plural(unheard, 'site')}.`)) :
      html('li', {class: 'well'}, html('em', {}, 'well'), html('h3', {}, 'Nothing is wrong'),
        html('p', {}, 'Every box answers and follows the ledger. None reports a sick or full disk, a wrong clock or failing requests.')));
  }
  update($('#findings ol'), ...items);
}

export const stateClass = thing => thing.severity ?? (thing.state === 'ok' ? 'well' : 'unknown');
export const versionName = version => version || 'no version';

export function showFleet({sites, versions}) {
  const [sitesNote, versionsNote] = document.querySelectorAll('#fleet small'), well = sites.filter(site => site.state === 'ok').length;
  // Of many sites only the unwell are named, unless they too are many.
  const few = sites.length <= MAX_LABELLED_CELLS, fewUnwell = sites.filter(site => site.severity).length <= MAX_NAMED;
  const labelled = site => few || (fewUnwell && site.severity);
  sitesNote.textContent = `${figure(well)} of ${figure(sites.length)} well`;
  $('#grid').className = sites.length <= 16 ? '' : few ? 'several' : sites.length <= 160 ? 'many' : 'many tiny';
  update($('#grid'), ...sites.map(site => html('a', {
    href: address({view: 'site', site: site.name}), class: stateClass(site), title: `${site.name} · ${site.state}`, 'data-site': site.name,
  }, ...(labelled(site) ? [html('b', {}, site.name), html('span', {}, site.state === 'ok' ? plural(site.boxes.length, 'box', 'boxes') : site.state)] : []))));

  const boxes = sum(sites, site => site.boxes.length), heard = sum(versions, v => v.boxes), colour = i => (i ? 'floor' : 'demand');
  versionsNote.textContent = versions.length > 1 ? `upgrading: ${plural(heard - versions[0].boxes, 'box', 'boxes')} left` : '';
  update($('#versions'),
    bar(html('div', {class: 'bar'}), {demand: versions[0]?.boxes / boxes, floor: (heard - versions[0]?.boxes) / boxes}),
    html('ul', {},
      ...versions.map((v, i) => html('li', {class: colour(i)},
        html('a', {href: address({view: 'boxes', q: versionName(v.version)})}, versionName(v.version)), ` on ${figure(v.boxes)}`)),
      heard < boxes ? html('li', {class: 'none'}, `${figure(boxes - heard)} not heard from`) : ''));
}

export function showBusiest({objects, buckets}) {
  const cells = (tag, ...texts) => html('tr', {}, ...texts.map(text => html(tag, {}, text))), rate = perMinute => figure(perMinute / 60);
  update($('#top-objects table'), ...objects.map(o =>
    cells('td', objectLink(o.name), bar(html('div', {class: 'bar'}), {site: o.requests / objects[0].requests}), rate(o.requests))));
  update($('#top-buckets table'), buckets.length && cells('th', '', 'requests/s', 'errors', 'served'), ...buckets.map(b =>
    cells('td', b.name, rate(b.requests), b.errors ? html('span', {class: 'bad'}, percent(b.errors / b.requests)) : '0%', bitRate((b.bytes ?? 0) / 60))));
}
