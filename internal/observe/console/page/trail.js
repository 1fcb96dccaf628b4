// The trail: a row for each site and a column for each second, so that one look shows how the copies moved.
import {KINDS, kindsAt} from './figures.js';

const COLUMNS = 120, MAX_ROWS = 10, ROW_PX = 15, LABEL_PX = 64, AXIS_PX = 16;

export class Trail {
  columns = [];

  constructor(canvas) {
    this.canvas = canvas;
  }

  clear() {
    this.columns = [];
  }

  add(picture) {
    const cell = site => ({kinds: site.unreachable ? site.boxes.map(() => (site.severity ? 'silent' : 'none')) : kindsAt(site)});
    this.columns = [...this.columns.slice(1 - COLUMNS), new Map(picture.sites.map(site => [site.name, cell(site)]))];
  }

  show() {
    this.draw(this.rows([...(this.columns.at(-1)?.keys() ?? [])]));
  }

  // rows picks, from a large network, the sites whose copies changed most.
  rows(names) {
    if (names.length <= MAX_ROWS) return names;
    const held = (column, name) => column.get(name)?.kinds.filter(kind => kind !== 'none').length ?? 0;
    const interest = name => new Set(this.columns.map(column => held(column, name))).size + (held(this.columns.at(-1), name) ? 0.5 : 0);
    const best = new Set(names.map(name => [name, interest(name)]).sort((a, b) => b[1] - a[1]).slice(0, MAX_ROWS).map(([name]) => name));
    return names.filter(name => best.has(name));
  }

  draw(rows) {
    const {canvas} = this, width = canvas.clientWidth, height = rows.length * ROW_PX + AXIS_PX;
    Object.assign(canvas, {width: width * devicePixelRatio, height: height * devicePixelRatio});
    canvas.style.height = `${height}px`;
    const pen = canvas.getContext('2d'), style = getComputedStyle(canvas), step = (width - LABEL_PX) / COLUMNS;
    const colours = Object.fromEntries([...KINDS, 'dim', 'sea'].map(name => [name, style.getPropertyValue(`--${name}`)]));
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = `11px ${style.fontFamily}`;
    rows.forEach((name, row) => {
      const top = row * ROW_PX, full = ROW_PX - 3;
      pen.fillStyle = colours.dim;
      pen.fillText(name, 0, top + 10, LABEL_PX - 6);
      pen.fillStyle = colours.sea;
      pen.fillRect(LABEL_PX, top, width, full);
      this.columns.forEach((column, i) => {
        const kinds = column.get(name)?.kinds ?? [], edge = at => Math.round(width - (this.columns.length - at) * step);
        let filled = 0;
        for (const kind of ['floor', 'demand', 'running', 'silent']) {
          const count = kinds.filter(k => k === kind).length, part = Math.min(count && Math.max(2, (full * count) / kinds.length), full - filled);
          pen.fillStyle = colours[kind];
          pen.fillRect(edge(i), top + full - (filled += part), edge(i + 1) - edge(i) + 0.5, part);
        }
      });
    });
    pen.fillStyle = colours.dim;
    [['2 min ago', 'left', 0], ['1 min ago', 'center', 0.5], ['now', 'right', 1]].forEach(([text, align, share]) => {
      pen.textAlign = align;
      pen.fillText(text, LABEL_PX + (width - LABEL_PX) * share, height - 3);
    });
  }
}
