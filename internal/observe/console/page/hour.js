// The last hour, a bar for each minute. The boxes remember it, so it is there before anyone looks.
import {$, figure, percent, plural, update, within} from './format.js';
import {plot} from './plot.js';

const MINUTES = 60;

const CHARTS = [
  {title: 'Requests', colour: 'site', value: m => m.requests / 60, say: x => `${figure(x)} /s`},
  {title: 'Errors', colour: 'silent', value: m => m.errors / m.requests || 0, say: percent},
  {title: 'Wait, p99', colour: 'site', value: m => m.p99_ms, say: x => within(x || undefined)},
  {title: 'Unwell boxes', colour: 'floor', value: m => m.unwell, say: x => `${figure(x)} unwell`},
];

export function showHour(hour) {
  update($('#hour div'), ...CHARTS.map(chart => {
    const bars = Array.from({length: MINUTES}, (_, back) => {
      const minute = hour[back], x = (minute && chart.value(minute)) ?? 0;
      return {x, tip: `${back + 1} min ago: ${minute?.boxes ? `${chart.say(x)}, from ${plural(minute.boxes, 'box', 'boxes')}` : 'no record'}`};
    });
    return plot(chart, bars.reverse(), {from: '1 h ago', empty: hour.length ? 'none' : 'no whole minute yet'});
  }));
}
