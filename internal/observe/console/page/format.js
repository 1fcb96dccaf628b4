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

// byName puts s9 before s10.
export const byName = new Intl.Collator('en', {numeric: true}).compare;

export const figure = x => x.toLocaleString('en', {maximumFractionDigits: x < 10 ? 1 : 0});
export const plural = (n, one, many = one + 's') => `${figure(n)} ${n === 1 ? one : many}`;

function scaled(x, units) {
  const step = Math.min(Math.floor(Math.log10(Math.max(x, 1)) / 3), units.length - 1);
  return `${figure(x / 1000 ** step)} ${units[step]}`;
}
export const bytes = x => scaled(x, ['B', 'kB', 'MB', 'GB', 'TB']);
export const bitRate = bytesPerSecond => scaled(bytesPerSecond * 8, ['bit/s', 'kbit/s', 'Mbit/s', 'Gbit/s']);
export const percent = share => (Number.isFinite(share) ? (share > 0 && share < 0.001 ? '< 0.1%' : `${figure(share * 100)}%`) : '–');
export const millis = ms => (ms === undefined ? '–' : ms >= 1000 ? `${figure(ms / 1000)} s` : `${ms < 1 ? ms : figure(ms)} ms`);
export const within = ms => (ms === undefined ? '–' : `≤ ${millis(ms)}`);

export function ago(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds >= 172_800) return `${figure(Math.round(seconds / 86_400))} days`;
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

// address is a link to a view of this page.
export const address = place => `#${new URLSearchParams(Object.entries(place).filter(([, value]) => value))}`;
export const siteLink = (site, ...children) => html('a', {href: address({view: 'site', site})}, ...(children.length ? children : [site]));
export const objectLink = name => html('a', {href: address({view: 'objects', name}), title: `Watch ${name}`}, name);

// update gives an element these children by changing as little as it can. What is redrawn
// every second would otherwise lose the click, the focus and the selection that are on it.
export function update(element, ...children) {
  children = children.filter(Boolean).map(child => (typeof child === 'string' ? new Text(child) : child));
  while (element.childNodes.length > children.length) element.lastChild.remove();
  children.forEach((fresh, i) => {
    const old = element.childNodes[i];
    if (!old) return element.append(fresh);
    if (old.isEqualNode(fresh)) return;
    if (old.nodeName !== fresh.nodeName || old instanceof Text) return old.replaceWith(fresh);
    for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
    for (const {name, value} of fresh.attributes) {
      if (name === 'style') old.style.cssText = value; // the page's security policy forbids the attribute
      else old.setAttribute(name, value);
    }
    update(old, ...fresh.childNodes);
  });
}
