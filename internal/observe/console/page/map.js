// The map: a station for each site, with an arc for each box. Drag to pan, scroll to zoom.
import {figure, millis, svg} from './format.js';
import {KINDS, callsAt, demandAt, kindsAt, readsAt} from './figures.js';
import {layOut} from './layout.js';

const RELAYOUT_MS = 60_000;
const MAX_SEPARATE_ARCS = 16;
const LABELLED_RADIUS = 13;
// About the room that a small label takes.
const LETTER_PX = 6.5, LINE_PX = 22, MAX_LABELS = 120;

export class SiteMap {
  stations = new Map();
  view = {zoom: 1, x: 0, y: 0};

  constructor(root, onChoose) {
    Object.assign(this, {root, onChoose, tracks: svg('g'), layer: svg('g'), labels: svg('g')});
    const stop = (offset, opacity) => svg('stop', {offset, 'stop-color': '#4aa8ff', 'stop-opacity': opacity});
    root.append(svg('radialGradient', {id: 'glow'}, stop(0.2, 0.6), stop(1, 0)), this.tracks, this.layer, this.labels);
    new ResizeObserver(() => this.draw()).observe(root);
    root.addEventListener('wheel', event => this.zoomAt(event), {passive: false});
    root.addEventListener('pointerdown', () => (this.dragged = 0));
    root.addEventListener('pointermove', event => {
      if (!event.buttons) return;
      this.dragged += Math.abs(event.movementX) + Math.abs(event.movementY);
      this.view.x += event.movementX;
      this.view.y += event.movementY;
      this.drawSoon();
    });
    root.addEventListener('click', event => {
      if (!(this.dragged > 4)) onChoose(event.target.closest('.station')?.dataset.site ?? '');
    });
  }

  zoomAt(event) {
    event.preventDefault();
    const {view} = this, frame = this.root.getBoundingClientRect();
    const zoom = Math.min(Math.max(view.zoom * Math.exp(-event.deltaY / 400), 1), 20), ratio = zoom / view.zoom;
    const x = event.clientX - frame.left - frame.width / 2, y = event.clientY - frame.top - frame.height / 2;
    this.view = zoom === 1 ? {zoom, x: 0, y: 0} : {zoom, x: x - (x - view.x) * ratio, y: y - (y - view.y) * ratio};
    this.drawSoon();
  }

  drawSoon() {
    cancelAnimationFrame(this.frame);
    this.frame = requestAnimationFrame(() => this.draw());
  }

  show(picture, chosen) {
    const {sites} = picture, names = sites.map(site => site.name).join('\n');
    const known = sites.filter(site => site.rtt_ms).length;
    // Laying out 500 sites takes a moment, so it is done again only when much more is known.
    const learnt = known > this.known * 1.5 || (known > this.known && known === sites.length);
    const due = Date.now() - this.laidOutAt > RELAYOUT_MS && known >= this.known;
    if (names !== this.names || learnt || due) {
      const home = sites.findIndex(site => site.boxes.includes(picture.from));
      this.layout = layOut(sites, home < 0 ? undefined : home, learnt ? undefined : this.layout?.points);
      Object.assign(this, {names, known, laidOutAt: Date.now()});
    }
    Object.assign(this, {sites, chosen});
    this.draw();
  }

  // fit turns the layout so that its longest way lies across the page, and scales it to the frame.
  fit(width, height, margin) {
    let points = this.sites.map(site => this.layout.points.get(site.name));
    const farthest = ([x, y]) => points.reduce((a, b) => (Math.hypot(b[0] - x, b[1] - y) > Math.hypot(a[0] - x, a[1] - y) ? b : a));
    const [a, b] = [farthest(points[0]), farthest(farthest(points[0]))].sort((p, q) => p[0] - q[0]);
    const angle = Math.atan2(b[1] - a[1], b[0] - a[0]), cos = Math.cos(angle), sin = Math.sin(angle);
    points = points.map(([x, y]) => [x * cos + y * sin, x * sin - y * cos]);
    const [across, down] = [0, 1].map(axis => {
      const values = points.map(p => p[axis]), low = Math.min(...values), high = Math.max(...values);
      return {middle: (low + high) / 2, span: high - low || 1e-6};
    });
    // Either way may be stretched to twice the other's scale, to use the room.
    const sx = Math.max(width - 3 * margin, 1) / across.span, sy = Math.max(height - 2 * margin, 1) / down.span, {view} = this;
    return points.map(([x, y]) => [
      width / 2 + view.x + (x - across.middle) * Math.min(sx, 2 * sy) * view.zoom,
      height / 2 + view.y + (y - down.middle) * Math.min(sy, 2 * sx) * view.zoom,
    ]);
  }

  draw() {
    if (!this.sites?.length || !this.root.clientWidth) return;
    const {sites} = this, {width, height} = this.root.getBoundingClientRect();
    const at = this.fit(width, height, sites.length > 60 ? 20 : 68);
    const lengths = this.layout.links.map(([i, j]) => Math.hypot(at[i][0] - at[j][0], at[i][1] - at[j][1])).sort((a, b) => a - b);
    const radius = (this.radius = Math.min(Math.max((lengths[lengths.length >> 2] ?? 600 / sites.length) * 0.3, 4), 28));
    this.root.classList.toggle('dense', radius < 20);
    this.root.style.setProperty('--track', Math.max(1, radius / 6));

    this.tracks.replaceChildren(...this.layout.links.flatMap(([i, j, ms]) => {
      const [x1, y1] = at[i], [x2, y2] = at[j];
      const line = svg('line', {x1, y1, x2, y2, class: !sites[i].unreachable === !sites[j].unreachable ? '' : 'broken'});
      // A link that runs down from a busy site passes through the note under it.
      const clear = Math.abs(y1 - y2) < 2 * radius || demandAt(sites[y1 < y2 ? i : j]) < 1;
      const roomy = clear && radius >= LABELLED_RADIUS && Math.hypot(x1 - x2, y1 - y2) > 2.4 * radius + 40;
      return roomy ? [line, svg('text', {x: (x1 + x2) / 2, y: (y1 + y2) / 2 + 4}, millis(Math.round(ms)))] : [line];
    }));
    const busiest = Math.max(5, ...sites.map(demandAt)), present = new Set(sites.map(site => site.name));
    sites.forEach((site, i) => this.drawStation(site, at[i], Math.sqrt(demandAt(site) / busiest)));
    for (const [name, station] of this.stations) {
      if (!present.has(name) && this.stations.delete(name)) station.group.remove();
    }
    this.labels.replaceChildren(...(radius < LABELLED_RADIUS ? this.fitLabels(at, width, height) : []));
  }

  // fitLabels names as many sites as there is room for: the chosen, the unwell, those with a floor copy, and then the busiest.
  fitLabels(at, width, height) {
    const floor = site => Boolean(site.copies?.some(copy => copy.kind === 'floor')), placed = [];
    const order = this.sites.map((site, i) => ({site, x: at[i][0], y: at[i][1] - this.radius - 5})).sort(({site: a}, {site: b}) =>
      (b.name === this.chosen) - (a.name === this.chosen) || (b.rank ?? 0) - (a.rank ?? 0) || floor(b) - floor(a) || demandAt(b) - demandAt(a));
    for (const label of order) {
      const {site, x, y} = label, room = other => ((site.name.length + other.site.name.length) / 2 + 2) * LETTER_PX;
      if (placed.length === MAX_LABELS) break;
      if (x > 0 && x < width && y > 0 && y < height && !placed.some(p => Math.abs(p.x - x) < room(p) && Math.abs(p.y - y) < LINE_PX)) placed.push(label);
    }
    return placed.map(({site, x, y}) => svg('text', {x, y, class: `name ${site.severity ?? ''}`}, site.name));
  }

  drawStation(site, [x, y], heat) {
    const station = this.stations.get(site.name) ?? this.addStation(site.name), r = this.radius;
    const chosen = site.name === this.chosen, reads = readsAt(site), kinds = kindsAt(site);
    station.group.setAttribute('transform', `translate(${x.toFixed(1)} ${y.toFixed(1)})`);
    station.group.classList.toggle('chosen', chosen);
    station.group.classList.toggle('unreachable', Boolean(site.unreachable));
    station.group.dataset.severity = site.severity ?? '';
    station.glow.setAttribute('r', (r * (1 + 2.4 * heat)).toFixed(1));
    const rates = [reads >= 1 && `${figure(reads)} reads/s`, callsAt(site) >= 1 && `${figure(callsAt(site))} calls/s`].filter(Boolean);
    station.note.textContent = r < LABELLED_RADIUS ? '' : site.severity ? site.state : site.unreachable ? 'not known' : rates.join(' · ');
    const look = `${r} ${chosen} ${kinds}`;
    if (look === station.look) return;
    station.look = look;
    station.core.setAttribute('r', r * 1.2);
    station.arcs.replaceChildren(...arcs(kinds, r));
    // A short name fits inside the ring.
    const inside = r >= 20 && site.name.length <= 4;
    station.name.textContent = r >= LABELLED_RADIUS ? site.name : '';
    station.name.setAttribute('y', inside ? 5 : r * 1.2 + 15);
    station.note.setAttribute('y', inside ? r * 1.2 + 17 : r * 1.2 + 29);
  }

  addStation(name) {
    const parts = {
      glow: svg('circle', {class: 'glow', r: 0}), core: svg('circle', {class: 'core'}),
      arcs: svg('g', {class: 'arcs', transform: 'rotate(-90)'}),
      name: svg('text', {class: 'name'}), note: svg('text', {class: 'note'}),
    };
    const group = svg('g', {class: 'station', 'data-site': name, tabindex: 0, role: 'button'}, svg('title', {}, name), ...Object.values(parts));
    group.addEventListener('keydown', event => event.key === 'Enter' && this.onChoose(name));
    this.layer.append(group);
    this.stations.set(name, {group, ...parts});
    return this.stations.get(name);
  }

  // ripple marks a decision at a site.
  ripple(site, rule) {
    if (!this.root.clientWidth) return;
    const ring = svg('circle', {class: 'ripple', r: this.radius * 1.2});
    if (/^[a-z]+$/.test(rule)) ring.classList.add(rule);
    this.stations.get(site)?.group.append(ring);
    setTimeout(() => ring.remove(), 2000);
  }
}

// arcs draws a ring of boxes. With too many to tell apart, like ones are drawn as one.
function arcs(kinds, r) {
  const separate = kinds.length <= MAX_SEPARATE_ARCS && r >= LABELLED_RADIUS;
  const runs = separate ? kinds.map(kind => [kind, 1]) : KINDS.map(kind => [kind, kinds.filter(k => k === kind).length]).filter(run => run[1]);
  // On a small station one copy among many boxes would be too thin to see, so each kind gets an equal share.
  if (r < LABELLED_RADIUS) runs.forEach(run => (run[1] = kinds.length / runs.length));
  const gap = separate && runs.length > 1 ? kinds.length * 0.025 : 0, thickness = r < LABELLED_RADIUS ? r * 0.7 : r * 0.3;
  let start = 0;
  return runs.map(([kind, count]) => {
    const offset = -start - gap / 2;
    start += count;
    return svg('circle', {
      class: kind, r: r - thickness / 2, 'stroke-width': thickness, pathLength: kinds.length,
      'stroke-dasharray': `${count - gap} ${kinds.length}`, 'stroke-dashoffset': offset,
    });
  });
}
