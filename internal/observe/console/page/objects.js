// What stands around the map: the watched object, one site's copies of it, and the latest decisions.
import {$, ago, bytes, html, objectLink, siteLink, sum, update} from './format.js';
import {kindsAt} from './figures.js';

export function showObject({sites, object}, name) {
  const kinds = sites.flatMap(kindsAt), count = kind => kinds.filter(k => k === kind).length;
  const floor = sum(sites, site => site.copies?.filter(c => c.kind === 'floor' && c.version === object?.version).length);
  $('#object').textContent = !object ? (name ? 'no such object' : '') : [
    `version ${object.version}`, bytes(object.bytes), `${floor} on the floor`, `${count('demand')} for demand`,
    count('running') && `running on ${count('running')}`,
  ].filter(Boolean).join(' · ');
}

// showSite says what each of the chosen site's boxes has of the watched name, and why.
export function showSite(site) {
  $('#site').hidden = !site;
  if (!site) return;
  const kinds = kindsAt(site);
  const rows = site.boxes.map((box, i) => {
    const copies = (site.copies ?? []).filter(copy => copy.box === box);
    const said = copies.map(c => `${c.kind}, version ${c.version}${c.bytes ? `, ${bytes(c.bytes)}` : ''}${c.reason ? `: ${c.reason}` : ''}`);
    return html('li', {class: kinds[i]}, `${box} `, html('span', {}, said.join('; ') || (kinds[i] === 'silent' ? 'silent' : 'no copy')));
  });
  const heard = site.age_ms < 0 ? 'not heard from' : `heard ${ago(site.age_ms)} ago`;
  update($('#site'), html('h2', {}, siteLink(site.name, `At ${site.name}`), html('small', {}, heard)), html('ul', {}, ...rows));
}

export function showDecisions(decisions, nowMs) {
  update($('#decisions'), ...decisions.map(d => html('li', {},
    html('em', {class: d.rule}, d.rule), html('b', {}, d.box), objectLink(d.name),
    html('time', {}, ago(nowMs - d.unix_ms)), html('p', {}, d.reason))));
}
