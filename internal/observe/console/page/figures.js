// What the page works out from a picture.
import {sum} from './format.js';

// An unreachable site's last rates are history, and count for nothing.
export const readsAt = site => (site.unreachable ? 0 : sum(Object.values(site.reads ?? {})));

export const callsAt = site => (site.unreachable ? 0 : site.calls ?? 0);
export const demandAt = site => readsAt(site) + callsAt(site);

// waitMs is the bound that a share of the sites' reads were within, or undefined if there were none.
export function waitMs(picture, sites, share) {
  const counts = [];
  for (const site of sites) {
    if (!site.unreachable) site.waits?.forEach((count, i) => (counts[i] = (counts[i] ?? 0) + count));
  }
  let left = Math.ceil(sum(counts) * share);
  const bucket = counts.findIndex(count => (left -= count) <= 0);
  return bucket < 0 ? undefined : picture.first_wait_ms * 2 ** bucket;
}

// KINDS is what a box can be on the map. A box that is several is shown as the first.
export const KINDS = ['running', 'floor', 'demand', 'silent', 'none'];

// kindsAt says what each of a site's boxes is, for the watched name.
export function kindsAt(site) {
  const best = new Map(site.silent?.map(box => [box, 'silent']));
  for (const {box, kind} of site.copies ?? []) {
    if (KINDS.includes(kind) && KINDS.indexOf(kind) < KINDS.indexOf(best.get(box) ?? 'none')) best.set(box, kind);
  }
  return site.boxes.map(box => best.get(box) ?? 'none');
}
