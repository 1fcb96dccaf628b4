// A small bar chart over time.
import {html, svg} from './format.js';

// plot draws bars, the oldest first. Each has a value x, and a tip that is shown under the pointer.
export function plot({title, colour, say}, bars, {from, empty}) {
  const most = Math.max(0, ...bars.map(({x}) => x));
  return html('figure', {class: colour},
    html('figcaption', {}, title, html('span', {}, most ? `peak ${say(most)}` : empty)),
    svg('svg', {viewBox: `0 0 ${bars.length} 100`, preserveAspectRatio: 'none'}, ...bars.map(({x, tip}, left) => {
      const height = x && Math.max(4, (100 * x) / most);
      return svg('g', {}, svg('title', {}, tip),
        svg('rect', {class: 'slot', x: left, width: 0.8, height: 100}), svg('rect', {x: left, width: 0.8, y: 100 - height, height}));
    })),
    html('p', {}, html('span', {}, from), html('span', {}, 'now')));
}
