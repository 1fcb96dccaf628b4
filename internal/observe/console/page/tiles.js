// The whole network in a few figures: the line at the top, and the tiles.
import {$, bar, bitRate, bytes, figure, percent, plural, sum, svg, within} from './format.js';
import {readsAt, waitMs} from './figures.js';

const SPARK_POINTS = 90;

const diskShares = sites => {
  const disk = sum(sites, site => site.disk_bytes);
  return {floor: sum(sites, site => site.floor_bytes) / disk, demand: sum(sites, site => site.demand_bytes) / disk};
};

export function showSummary({sites, from, findings}) {
  const faults = findings.filter(f => f.severity !== 'notice');
  $('#summary').textContent = `${plural(sum(sites, site => site.boxes.length), 'box', 'boxes')} in ${plural(sites.length, 'site')}, seen from ${from}`;
  Object.assign($('#alarm'), {hidden: !faults.length, textContent: faults.length, className: faults[0]?.severity ?? ''});
  document.title = faults.length ? `(${faults.length}) Tidewater` : 'Tidewater';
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

  // A site that can't be heard is the likeliest to be refusing reads, so the others' share is no headline.
  showErrors(live, unreachable) {
    const errors = sum(live, site => site.errors);
    const share = errors / sum(live, site => site.requests) || 0;
    const tile = unreachable ?
      this.tile('errors', 'Unknown', `${plural(unreachable, 'site')} silent; ${percent(share)} elsewhere`, share) :
      this.tile('errors', percent(share), errors ? `${figure(errors * 60)} a minute` : 'none in the last minute', share);
    $('b', tile).classList.toggle('bad', unreachable > 0 || share >= 0.001);
  }

  show(picture) {
    const {sites} = picture, live = sites.filter(site => !site.unreachable);
    const reads = sum(live, readsAt), served = sum(live, site => site.served_bytes);
    this.tile('reads', `${figure(reads)} /s`, `${bitRate(served)} served`, reads);
    this.showErrors(live, sites.length - live.length);
    const [p50, p99] = [0.5, 0.99].map(share => waitMs(picture, live, share));
    this.tile('wait', within(p99), `median ${within(p50)}`, p99 ?? 0);
    const [box, site, remote] = ['box', 'site', 'remote'].map(source => sum(live, s => s.reads?.[source]) / reads);
    bar($('.bar', this.tile('near', percent(box + site), `${percent(box)} from the very box`)), {box, site, remote});
    const uplink = sum(live, s => s.uplink_bytes);
    this.tile('links', bitRate(uplink), served ? `${percent(uplink / served)} of what is served` : 'nothing served', uplink);
    const floor = sum(sites, s => s.floor_bytes), demand = sum(sites, s => s.demand_bytes);
    const disk = this.tile('disk', bytes(floor + demand), `of ${bytes(sum(sites, s => s.disk_bytes))} · ${bytes(floor)} is floor`);
    bar($('.bar', disk), diskShares(sites));
    const below = sum(live, s => s.below_floor);
    const tile = this.tile('floor', below ? plural(below, 'copy', 'copies') : 'None', below ? 'of versions with too few' : 'of those that answer');
    $('b', tile).classList.toggle('bad', below > 0);
  }
}
