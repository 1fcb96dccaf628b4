// Small helpers for making elements and writing figures. Text is never parsed as HTML.

export const $ = (selector, within = document) => within.querySelector(selector);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const sum = (items, value = x => x) => items.reduce((total, item) => total + (value(item) ?? 0), 0);

export const figure = x => x.toLocaleString('en', {maximumFractionDigits: x < 10 ? 1 : 0});
export const plural = (n, one, many = one + 's') => `${figure(n)} ${n === 1 ? one : many}`;

function scaled(x, units) {
  const step = Math.min(Math.floor(Math.log10(Math.max(x, 1)) / 3), units.length - 1);
  return `${figure(x / 1000 ** step)} ${units[step]}`;
}
export const bytes = x => scaled(x, ['B', 'kB', 'MB', 'GB', 'TB']);
export const bitRate = bytesPerSecond => scaled(bytesPerSecond * 8, ['bit/s', 'kbit/s', 'Mbit/s', 'Gbit/s']);
export const percent = share => (Number.isFinite(share) ? `${figure(share * 100)}%` : '–');
export const millis = ms => (ms === undefined ? '–' : ms >= 1000 ? `${figure(ms / 1000)} s` : `${ms < 1 ? ms : figure(ms)} ms`);

export function ago(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  return seconds < 90 ? `${seconds} s` : seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

// bar fills an element with shares of its width, each coloured by a class.
export function bar(element, shares) {
  element.replaceChildren(...Object.entries(shares).map(([kind, share]) => {
    const part = html('i', {class: kind});
    part.style.width = `${(share || 0) * 100}%`;
    return part;
  }));
  return element;
}
