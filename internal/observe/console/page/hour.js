// The last hour, a bar for each minute. The boxes remember it, so it is there before anyone looks.
import {$, figure, html, percent, plural, svg, update, within} from './format.js';

const MINUTES = 60;

const CHARTS = [
  {title: 'Requests', colour: 'site', value: m => m.requests / 60, say: x => `${figure(x)} /s`},
  {title: 'Errors', colour: 'silent', value: m => m.errors / m.requests || 0, say: percent},
  {title: 'Wait, p99', colour: 'site', value: m => m.p99_ms, say: x => within(x || undefined)},
  {title: 'Unwell boxes', colour: 'floor', value: m => m.unwell, say: x => `${figure(x)} unwell`},
];

export function showHour(hour) {
  update($('#hour div'), ...CHARTS.map(({title, colour, value, say}) => {
    const values = hour.map(value), most = Math.max(0, ...values);
    const bars = Array.from({length: MINUTES}, (_, back) => {
      const x = values[back] ?? 0, left = MINUTES - 1 - back, height = x && Math.max(4, (100 * x) / most);
      return svg('g', {}, svg('title', {}, `${back + 1} min ago: ${hour[back]?.boxes ? `${say(x)}, from ${plural(hour[back].boxes, 'box', 'boxes')}` : 'no record'}`),
        svg('rect', {class: 'slot', x: left, width: 0.8, height: 100}), svg('rect', {x: left, width: 0.8, y: 100 - height, height}));
    });
    return html('figure', {class: colour},
      html('figcaption', {}, title, html('span', {}, !hour.length ? 'no whole minute yet' : most ? `peak ${say(most)}` : 'none')),
      svg('svg', {viewBox: `0 0 ${MINUTES} 100`, preserveAspectRatio: 'none'}, ...bars),
      html('p', {}, html('span', {}, '1 h ago'), html('span', {}, 'now')));
  }));
}
