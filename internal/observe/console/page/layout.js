// Nobody tells Tidewater where its sites are. This places them so that
// distances on the map follow the round trips that they have measured.

const UNMEASURED_MS = 60;

// layOut returns a point for each site, and the shortest set of links that joins them all.
// Given the last layout, it starts from there, so the map settles and doesn't jump.
export function layOut(sites, home, last) {
  const n = sites.length, index = new Map(sites.map((site, i) => [site.name, i]));
  const measured = sites.map(() => new Float32Array(n).fill(Infinity));
  const note = (i, j, ms) => {
    if (j !== undefined && i !== j && ms > 0) measured[i][j] = measured[j][i] = Math.min(measured[i][j], ms);
  };
  sites.forEach((site, i) => {
    note(i, home, site.distance_ms);
    for (const [name, ms] of Object.entries(site.rtt_ms ?? {})) note(i, index.get(name), ms);
  });
  // A root spreads near sites apart, and bends a long railway to fit the page.
  const power = n > 60 ? 0.85 : 0.7;
  const wanted = shortestPaths(measured).map(row => row.map(ms => Math.min(ms, 1e9) ** power));
  const start = sites.map(site => last?.get(site.name));
  const points = relax(start.every(Boolean) ? start.map(p => [...p]) : firstGuess(wanted), wanted, n > 60 ? 80 : 400);
  return {points: new Map(sites.map((site, i) => [site.name, points[i]])), links: spanningTree(measured)};
}

function shortestPaths(measured) {
  const d = measured.map(row => row.slice()), n = d.length;
  for (let k = 0; k < n; k++) {
    d[k][k] = 0;
    for (let i = 0; i < n; i++) {
      const row = d[i], via = d[k], first = row[k];
      if (first < Infinity) for (let j = 0; j < n; j++) if (first + via[j] < row[j]) row[j] = first + via[j];
    }
  }
  return d.map(row => row.map(ms => (ms < Infinity ? ms : UNMEASURED_MS)));
}

// firstGuess projects every site onto the line between two far-apart sites, and then does so again with what is left.
function firstGuess(d) {
  const axis = squared => {
    const farthest = from => d.reduce((best, _, i) => (squared(from, i) > squared(from, best) ? i : best), 0);
    const [a, b] = [farthest(0), farthest(farthest(0))].sort((i, j) => i - j);
    return d.map((_, i) => (squared(a, i) + squared(a, b) - squared(b, i)) / (2 * Math.sqrt(squared(a, b)) || 1));
  };
  const x = axis((i, j) => d[i][j] ** 2);
  const y = axis((i, j) => Math.max(0, d[i][j] ** 2 - (x[i] - x[j]) ** 2));
  // A straight railway has no second axis to speak of, and would crumple. A bow gives it one way to bend.
  const length = Math.max(...x) || 1, straight = Math.max(...y) - Math.min(...y) < length * 0.6;
  return d.map((_, i) => [x[i], straight ? (x[i] * (length - x[i])) / length + y[i] / 10 : y[i]]);
}

// relax is stress majorisation: each site moves to where the others, the near ones most, would have it.
function relax(points, d, steps) {
  for (let step = 0; step < steps; step++) {
    points.forEach((p, i) => {
      let x = 0, y = 0, total = 0;
      for (let j = 0; j < points.length; j++) {
        if (j === i) continue;
        const q = points[j], dx = p[0] - q[0], dy = p[1] - q[1], weight = 1 / (d[i][j] * d[i][j]);
        const stretch = d[i][j] / (Math.sqrt(dx * dx + dy * dy) || 1);
        x += weight * (q[0] + dx * stretch);
        y += weight * (q[1] + dy * stretch);
        total += weight;
      }
      if (total) [p[0], p[1]] = [x / total, y / total];
    });
  }
  return points;
}

// spanningTree is Prim's algorithm. Each link is [i, j, ms].
function spanningTree(measured) {
  const outside = new Map(measured.map((_, i) => [i, [i, i, Infinity]])), links = [];
  while (outside.size) {
    const link = [...outside.values()].reduce((a, b) => (b[2] < a[2] ? b : a));
    const joined = link[1];
    outside.delete(joined);
    if (link[2] < Infinity) links.push(link);
    for (const [i, best] of outside) if (measured[joined][i] < best[2]) outside.set(i, [joined, i, measured[joined][i]]);
  }
  return links;
}
