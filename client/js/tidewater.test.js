import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import test from "node:test";
import { gzipSync } from "node:zlib";
import { Tidewater } from "./tidewater.js";

/** Starts a box that answers its nth request with the nth script, and later ones with the last. */
async function box(t, ...scripts) {
  const asked = [];
  const server = createServer((request, response) => scripts[Math.min(asked.push(request), scripts.length) - 1](response));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    server.close();
    server.closeAllConnections();
  });
  return { url: `http://127.0.0.1:${server.address().port}`, asked };
}

const serve = (version) => (response) => response.writeHead(200, { "Tidewater-Version": version }).end(`v${version}`);
const refuse = (status, headers) => (response) =>
  response.writeHead(status, { "Content-Type": "application/problem+json", ...headers }).end('{"detail":"no"}');
const redirect = (location, headers) => (response) =>
  response.writeHead(response.req.url.includes("tidewater-redirect=manual") ? 300 : 302, { Location: location, ...headers }).end();
const patient = { patienceMs: 30_000, discover: false };

test("a slow answer that a newer one has overtaken is read again", async (t) => {
  let arrived;
  const held = new Promise((resolve) => (arrived = resolve));
  const only = await box(t, arrived, serve(2));
  const tidewater = new Tidewater([only.url], patient);

  const slow = tidewater.get("b/k");
  const response = await held;
  assert.equal((await tidewater.get("b/k")).version, 2);
  serve(1)(response);
  assert.equal((await slow).text(), "v2");
  assert.deepEqual(only.asked.map((r) => r.headers["tidewater-min-version"]), [undefined, undefined, "2"]);
});

test("an answer that is behind is not asked of the browser's cache again", async (t) => {
  const only = await box(t, serve(4), serve(7));
  await new Tidewater([only.url], { ...patient, seen: new Map([["b/k", 7]]) }).get("b/k");
  assert.deepEqual(only.asked.map((r) => r.headers["cache-control"]), [undefined, "max-age=0"]);
});

test("a redirect whose Location is hidden is not followed", async (t) => {
  const answer = (response) => {
    if (!response.req.url.startsWith("/b/k")) return serve(1)(response);
    if (response.req.url.includes("manual")) return response.writeHead(300).end();
    redirect("/b/target")(response);
  };
  const only = await box(t, ...Array(100).fill(answer));
  await assert.rejects(new Tidewater([only.url], patient).get("b/k"));
  assert.ok(!only.asked.some((r) => r.url.includes("null")));
});

test("a deletion counts as seen", async (t) => {
  const deleted = refuse(404, { "Tidewater-Version": 5 });
  const [first, second] = [await box(t, deleted, serve(4)), await box(t, deleted)];
  const tidewater = new Tidewater([first.url, second.url], patient);
  await assert.rejects(tidewater.get("b/k"), { status: 404, message: "no" });
  await assert.rejects(tidewater.get("b/k"), { status: 404 });
});

test("a watch of a deleted name leaves a box that is out of touch", async (t) => {
  const cutOff = await box(t, refuse(404, { "Tidewater-Version": 5, "Tidewater-Stale": 1 }));
  const inTouch = await box(t, refuse(503), serve(6));
  const watch = new Tidewater([cutOff.url, inTouch.url], patient).watch("b/k", { signal: AbortSignal.timeout(30_000) });
  assert.equal((await watch.next()).value, null);
  assert.equal((await watch.next()).value.version, 6);
});

test("a box that has not heard of a name can't make it vanish", async (t) => {
  const [behind, ahead] = [await box(t, refuse(404)), await box(t, serve(7))];
  const tidewater = new Tidewater([behind.url, ahead.url], { ...patient, seen: new Map([["b/k", 7]]) });
  assert.equal((await tidewater.get("b/k")).version, 7);
});

test("a read passes over boxes that refuse, break off or are silent", async (t) => {
  const breakOff = (response) => response.writeHead(200, { "Tidewater-Version": 3, "Content-Length": 2 }).write("v", () => response.destroy());
  const boxes = [await box(t, refuse(503)), await box(t, breakOff), await box(t, () => {}), await box(t, serve(3))];
  const tidewater = new Tidewater(boxes.map((b) => b.url), { patienceMs: 200, discover: false });
  assert.equal((await tidewater.get("b/a b?#")).text(), "v3");
  assert.equal(boxes[3].asked[0].url, "/b/a%20b%3F%23");
});

test("an old version can be read by number", async (t) => {
  const only = await box(t, serve(9), serve(4));
  const tidewater = new Tidewater([only.url], patient);
  await tidewater.get("b/k");
  assert.equal((await tidewater.get("b/k", { version: 4 })).version, 4);
});

test("a caller can give up", async (t) => {
  const caller = new AbortController();
  const only = await box(t, () => caller.abort());
  await assert.rejects(new Tidewater([only.url], patient).get("b/k", { signal: caller.signal }), { name: "AbortError" });
});

test("a dead box's readers spread over its site, and leave it only when all of it is dead", async (t) => {
  const boxes = ["quay0", "quay1", "quay2", "quay3", "mall0"].map((name) => ({ site: name.slice(0, -1), url: `https://${name}` }));
  boxes.push({ site: "quay", url: "http://plain" });
  let dead;
  t.mock.method(globalThis, "fetch", async (url) => {
    const { host, pathname } = new URL(url);
    if (host.startsWith(dead)) throw new TypeError("fetch failed");
    return new Response(pathname === "/-/boxes" ? JSON.stringify({ boxes }) : host, { headers: { "Tidewater-Version": "1" } });
  });
  const answeredBy = new Set();
  let tidewater;
  for (let i = 0; i < 100; i++) {
    dead = "nothing";
    tidewater = new Tidewater(["https://quay0"]);
    await tidewater.discover();
    dead = "quay0";
    answeredBy.add((await tidewater.get("b/k")).text());
  }
  assert.deepEqual([...answeredBy].sort(), ["quay1", "quay2", "quay3"]);
  dead = "quay";
  assert.equal((await tidewater.get("b/k")).text(), "mall0");
  dead = "nothing";
  await tidewater.discover();
  assert.equal((await tidewater.get("b/k")).text(), "quay0");
});

test("a reader moves to its own venue when a far box names that, though a read there ends later", async (t) => {
  let tidewater;
  t.mock.method(globalThis, "fetch", async (url) => {
    const { host, pathname } = new URL(url);
    if (pathname === "/-/boxes") {
      return Response.json({ boxes: [{ site: "quay", url: "https://quay0" }] }, { headers: { "Tidewater-Nearer": "quay" } });
    }
    await tidewater.discover();
    return new Response(host, { headers: { "Tidewater-Version": "1" } });
  });
  tidewater = new Tidewater(["https://hub0"]);
  assert.equal((await tidewater.get("b/k")).text(), "hub0");
  assert.equal((await tidewater.get("b/k")).text(), "quay0");
});

test("a stale deletion stands only if no box knows better", async (t) => {
  const cutOff = await box(t, refuse(404, { "Tidewater-Version": 5, "Tidewater-Stale": 1 }));
  const other = await box(t, refuse(503), serve(6));
  const tidewater = new Tidewater([cutOff.url, other.url], patient);
  await assert.rejects(tidewater.get("b/k"), { status: 404, stale: true });
  assert.equal((await tidewater.get("b/k")).version, 6);
});

test("a redirect may go back to an older target, but a target never goes backwards", async (t) => {
  const [v1, v2] = [[24], [26, 25, 26]];
  let latest = "/o/v2";
  const only = await box(t, (response) => {
    const { pathname, search } = new URL(response.req.url, only.url);
    if (pathname === "/o/latest") return redirect(latest)(response);
    const versions = pathname === "/o/v1" ? v1 : v2;
    const isHandedOut = search !== "" || latest === "/o/v1" && pathname === "/o/v2";
    serve(isHandedOut ? versions.shift() : versions[0])(response);
  });
  const tidewater = new Tidewater([only.url], patient);
  assert.equal((await tidewater.get("o/latest")).version, 26);
  latest = "/o/v1";
  assert.equal((await tidewater.get("o/latest")).version, 24);
  assert.equal((await tidewater.get("o/v2")).version, 26);
});

test("at a site's host name, no other version and no other bucket stands in", async (t) => {
  const own = await box(t, serve(1));
  const list = (response) => response.writeHead(200, { "Tidewater-Bucket": "app" }).end(JSON.stringify({ boxes: [{ site: "quay", url: own.url }] }));
  const site = await box(t, list, refuse(503), serve(9));
  const tidewater = new Tidewater([site.url], patient);
  await tidewater.discover();
  assert.equal((await tidewater.get("maps/north")).version, 9);
  await assert.rejects(tidewater.get("maps/north", { version: 4 }), { status: 400 });
});

test("no boxes are learned from one that may not know that it is at a site's host name", async (t) => {
  const list = (response) => response.writeHead(200, { "Tidewater-Stale": 1 }).end(JSON.stringify({ boxes: [{ site: "quay", url: "http://quay-1.example" }] }));
  const cutOff = await box(t, list);
  assert.equal(await new Tidewater([cutOff.url], patient).discover(), false);
});

test("a watch of a name that exists leaves a box that is out of touch", async (t) => {
  const cutOff = await box(t, (response) => response.writeHead(200, { "Tidewater-Version": 5, "Tidewater-Stale": 1 }).end("v5"));
  const inTouch = await box(t, serve(6));
  const watch = new Tidewater([cutOff.url, inTouch.url], patient).watch("b/k", { signal: AbortSignal.timeout(30_000) });
  assert.equal((await watch.next()).value.version, 5);
  assert.equal((await watch.next()).value.version, 6);
});

test("a read is stale if a redirect on its way was", async (t) => {
  const routes = { "/o/latest": redirect("/o/next", { "Tidewater-Stale": 1 }), "/o/next": redirect("/o/v1"), "/o/v1": serve(24) };
  const only = await box(t, (response) => routes[response.req.url.split("?")[0]](response));
  const tidewater = new Tidewater([only.url], patient);
  const { version, stale } = await tidewater.get("o/latest");
  assert.deepEqual([version, stale], [24, true]);
  assert.equal((await tidewater.get("o/next")).stale, false);
});

test("a stale mark that only a browser's cache still has is not passed on", async (t) => {
  const fromCache = (response) => response.writeHead(200, { "Tidewater-Version": 5, "Tidewater-Stale": 1 }).end("v5");
  const only = await box(t, fromCache, fromCache, fromCache, serve(5));
  globalThis.location = new URL(only.url);
  t.after(() => delete globalThis.location);
  const tidewater = new Tidewater([only.url], patient);
  assert.equal((await tidewater.get("b/k")).stale, true);
  assert.equal((await tidewater.get("b/k")).stale, false);
});

test("a fallback that stands in for a deletion is taken for that", async (t) => {
  const fallback = (response) => response.writeHead(200, { "Tidewater-Version": 30, "Tidewater-Deletion": 31 }).end("blank");
  const only = await box(t, serve(30), fallback, serve(30), fallback);
  const tidewater = new Tidewater([only.url], patient);
  await tidewater.get("tiles/7");
  await assert.rejects(tidewater.get("tiles/7"), { status: 404 });
  await assert.rejects(tidewater.get("tiles/7"), { status: 404 });
});

test("a rewrite is followed to an older object, and never back", async (t) => {
  const tag = '"19-c0ffee11aaaaaaaa-r30"';
  const rerouted = (response) => response.writeHead(200, { "Tidewater-Version": 19, ETag: tag }).end("older");
  const only = await box(t, serve(23), rerouted, serve(23), rerouted);
  const tidewater = new Tidewater([only.url], patient);
  assert.equal((await tidewater.get("cart")).version, 23);
  assert.equal((await tidewater.get("cart")).version, 19);
  assert.equal((await tidewater.get("cart")).version, 19);
  assert.equal(only.asked.at(-1).headers["tidewater-seen"], tag);
});

test("an old version in a cut is not taken for a rewrite's new target", async (t) => {
  const old = (response) => response.writeHead(200, { "Tidewater-Version": 19, "Tidewater-Stale": 1, ETag: '"19-c0ffee11aaaaaaaa-r30"' }).end("old");
  const only = await box(t, serve(23), old, serve(23));
  const tidewater = new Tidewater([only.url], patient);
  await tidewater.get("cart");
  assert.equal((await tidewater.get("cart")).version, 23);
});

test("a number that was kept from an earlier run is dropped when the site has rerouted since", async (t) => {
  const rerouted = (response) => response.writeHead(200, { "Tidewater-Version": 19, ETag: '"19-c0ffee11aaaaaaaa-r30"' }).end("older");
  const outranked = (response) => response.writeHead(503, { "Tidewater-Rerouted": 30 }).end();
  const only = await box(t, serve(20), outranked, rerouted);
  const seen = new Map([["cart", 23]]);
  assert.equal((await new Tidewater([only.url], { ...patient, seen }).get("cart")).version, 19);
  assert.equal(seen.get("cart"), 19);
});

test("a redirect that stands for a deletion is remembered as that", async (t) => {
  const moved = redirect("/b/new", { "Tidewater-Version": 34 });
  const only = await box(t, serve(30), moved, serve(35), moved, serve(35), serve(30), refuse(404, { "Tidewater-Version": 34 }));
  const tidewater = new Tidewater([only.url], patient);
  assert.equal((await tidewater.get("b/k")).version, 30);
  assert.equal((await tidewater.get("b/k")).version, 35);
  await assert.rejects(tidewater.get("b/k"), { status: 404 });
  assert.equal(only.asked[3].headers["tidewater-min-version"], "30", "a redirect from before that version would be refused");
});

test("a page's watches leave it connections for its reads", async (t) => {
  const names = Array.from({ length: 12 }, (_, i) => `b/${i}`);
  const held = new Set();
  const looks = new Map();
  let allAskedAgain;
  const settled = new Promise((resolve) => (allAskedAgain = resolve));
  const only = await box(t, (response) => {
    const { url, method, headers } = response.req;
    const path = url.split("?")[0];
    if (headers.prefer) held.add(path);
    else serve(5)(response);
    if (method === "HEAD") looks.set(path, (looks.get(path) ?? 0) + 1);
    if (names.every((name) => looks.get(`/${name}`) >= 2)) allAskedAgain();
  });
  globalThis.location = new URL(only.url);
  t.after(() => delete globalThis.location);
  const caller = new AbortController();
  const tidewater = new Tidewater([only.url], patient);
  const watches = names.map(async (name) => {
    for await (const _ of tidewater.watch(name, { signal: caller.signal }));
  });
  await settled;
  const heldAtOnce = held.size;
  caller.abort();
  await Promise.allSettled(watches);
  assert.ok(heldAtOnce > 0 && heldAtOnce < 6, `${heldAtOnce} watches were held`);
});

test("each of a page's watches leaves a box that is out of touch", async (t) => {
  const cutOff = await box(t, (response) => {
    if (!response.req.headers.prefer) response.writeHead(200, { "Tidewater-Version": 5, "Tidewater-Stale": 1 }).end("v5");
  });
  const inTouch = await box(t, (response) => {
    const isHeld = response.req.headers.prefer && !response.req.url.startsWith("/b/last");
    if (!isHeld) serve(response.req.url.startsWith("/b/last") ? 6 : 5)(response);
  });
  globalThis.location = new URL(cutOff.url);
  t.after(() => delete globalThis.location);
  const caller = new AbortController();
  t.after(() => caller.abort());
  const { signal } = caller;
  const patience = setTimeout(() => caller.abort(), 20_000);
  t.after(() => clearTimeout(patience));
  const tidewater = new Tidewater([cutOff.url, inTouch.url], patient);
  for (const name of ["b/1", "b/2", "b/3"]) {
    const watch = tidewater.watch(name, { signal });
    await watch.next();
    watch.next().catch(() => {}); // which is held from here on
  }
  const last = tidewater.watch("b/last", { signal });
  assert.equal((await last.next()).value.version, 5);
  assert.equal((await last.next()).value.version, 6);
});

/** A box that is out of touch, whose o/latest leads to a target. That refuses its first few reads. */
function staleRedirect(t, status, refusals) {
  return box(t, (response) => {
    const { url } = response.req;
    if (url.startsWith("/o/latest")) return redirect("/o/v1", { "Tidewater-Stale": 1 })(response);
    const isRefused = url.includes("manual") && refusals-- > 0;
    (isRefused ? refuse(status) : serve(24))(response);
  });
}

test("a 503 behind a stale redirect is tried again", async (t) => {
  const only = await staleRedirect(t, 503, 1);
  assert.equal((await new Tidewater([only.url], patient).get("o/latest")).version, 24);
});

test("a watch outlasts any refusal behind a stale redirect", async (t) => {
  for (const [status, refusals] of [[503, 5], [401, 1]]) {
    const only = await staleRedirect(t, status, refusals);
    const watch = new Tidewater([only.url], patient).watch("o/latest", { signal: AbortSignal.timeout(30_000) });
    assert.equal((await watch.next()).value.version, 24);
  }
});

test("a watch follows a redirect to another file of the same release", async (t) => {
  let target = "/app/early";
  const only = await box(t, (response) => {
    const path = response.req.url.split("?")[0];
    if (path === "/app/board") return redirect(target)(response);
    response.writeHead(200, { "Tidewater-Version": 30 }).end(path);
  });
  const watch = new Tidewater([only.url], patient).watch("app/board", { signal: AbortSignal.timeout(30_000) });
  assert.equal((await watch.next()).value.text(), "/app/early");
  target = "/app/late";
  assert.equal((await watch.next()).value.text(), "/app/late");
});

const standIn = (rule, text) => (response) => response.writeHead(200, { "Tidewater-Version": 30, ETag: `"30-c0ffee11aaaaaa${rule}-r${rule}"` }).end(text);

test("a watch follows a rewrite to another file of the same release, and gives each once", async (t) => {
  const only = await box(t, ...Array(6).fill(standIn(31, "early")), standIn(32, "late"));
  const watch = new Tidewater([only.url], patient).watch("board", { signal: AbortSignal.timeout(30_000) });
  assert.equal((await watch.next()).value.text(), "early");
  assert.equal((await watch.next()).value.text(), "late");
});

/** A site whose folder has each index document for one look of a watch, and then keeps the last. All are of one release. */
function changingIndex(t, ...indexes) {
  let looks = 0;
  return box(t, (response) => {
    const { method, headers } = response.req;
    if (headers.prefer) return serve(31)(response); // so that the next look comes soon
    if (method === "HEAD") looks++;
    const [text, tag] = indexes[Math.min(looks, indexes.length) - 1];
    response.writeHead(200, { "Tidewater-Version": 30, ETag: tag }).end(text);
  });
}

test("a watch follows a folder to another index of the same release, gives each once, and doesn't go back", async (t) => {
  const only = await changingIndex(
    t,
    ["first", '"30-c0ffee11aaaaaaaa"'],
    ["first", 'W/"30-c0ffee11aaaaaaaa-br-r31"'],
    ["second", '"30-c0ffee11bbbbbbbb-gzip-r32"'],
    ["first", '"30-c0ffee11aaaaaaaa"'],
    ["third", '"30-c0ffee11cccccccc-r33"'],
  );
  const watch = new Tidewater([only.url], patient).watch("f/", { signal: AbortSignal.timeout(30_000) });
  for (const text of ["first", "second", "third"]) assert.equal((await watch.next()).value.text(), text);
});

test("an origin's takedown counts as seen", async (t) => {
  const only = await box(t, refuse(403, { "Tidewater-Version": 5 }), serve(4), serve(6));
  const tidewater = new Tidewater([only.url], patient);
  await assert.rejects(tidewater.get("b/k"), { status: 403 });
  assert.equal((await tidewater.get("b/k")).version, 6);
});

test("a watch waits for the version after its own last, whatever else its client has seen", async (t) => {
  let newest = 1;
  const only = await box(t, (response) => serve(newest)(response));
  const tidewater = new Tidewater([only.url], patient);
  const watch = tidewater.watch("b/k");
  await watch.next();
  newest = 2;
  await tidewater.get("b/k");
  assert.equal((await watch.next()).value.version, 2);
  assert.equal(only.asked.find((r) => r.headers.prefer).headers["tidewater-min-version"], "2");
});

test("a watch gives the old version when the newest is out of reach", async (t) => {
  const only = await box(t, (response) => serve(response.req.method === "HEAD" ? 2 : 1)(response));
  const tidewater = new Tidewater([only.url], patient);
  assert.equal((await tidewater.watch("b/k", { signal: AbortSignal.timeout(30_000) }).next()).value.version, 1);
  assert.equal((await tidewater.get("b/k")).version, 1);
});

test("a proxy's own 404 is no answer", async (t) => {
  const proxy = await box(t, refuse(404, { "Content-Type": "text/html" }));
  const second = await box(t, serve(5));
  assert.equal((await new Tidewater([proxy.url, second.url], patient).get("b/k")).version, 5);
});

test("a compressed body that ends short with no error is read again", async (t) => {
  const headers = { "Tidewater-Version": 1, "Content-Encoding": "gzip", "Tidewater-Decoded-Length": 5 };
  const packed = (text) => (response) => response.writeHead(200, headers).end(gzipSync(text));
  const only = await box(t, packed("wh"), packed("whole"));
  assert.equal((await new Tidewater([only.url], patient).get("b/k")).text(), "whole");
});

test("in a page, a publisher's own encoding that ends short with no error is read again", async (t) => {
  const packed = (text) => (response) => response.writeHead(200, { "Tidewater-Version": 1, "Content-Encoding": "gzip", "Content-Length": gzipSync(text).length }).end(gzipSync(text));
  const nothing = Buffer.concat(Array(4).fill(gzipSync("")));
  const padded = (response) => response.writeHead(200, { "Tidewater-Version": 1, "Content-Encoding": "gzip", "Content-Length": nothing.length }).end(nothing);
  const empty = (response) => packed("")(response.setHeader("Tidewater-Decoded-Length", 0));
  const only = await box(t, padded, packed("wh"), packed("whole"), empty, packed(""), packed("small"));
  globalThis.location = new URL(only.url);
  t.after(() => delete globalThis.location);
  const name = `${only.url}/b/k`;
  const timings = [{ name, encodedBodySize: 9, decodedBodySize: 2 }, { name, encodedBodySize: gzipSync("whole").length, decodedBodySize: 5 }];
  let looks = 0;
  t.mock.method(PerformanceObserver.prototype, "takeRecords", () => (++looks % 4 === 0 ? timings : [])); // they come after the body
  assert.equal((await new Tidewater([only.url.replace("127.0.0.1", "127.1")], patient).get("b/k")).text(), "whole");
  assert.equal((await new Tidewater([only.url], patient).get("b/k")).text(), "");
  assert.equal((await new Tidewater([only.url], patient).get("b/k")).text(), "small");
});

test("later tries are numbered, and none follows a later before its time", async (t) => {
  const timesMs = [];
  const timed = (script) => (response) => {
    timesMs.push(performance.now());
    script(response);
  };
  const first = await box(t, timed(refuse(503, { "Tidewater-Retry": "later", "Retry-After": 1 })));
  const second = await box(t, timed(serve(3)));
  assert.equal((await new Tidewater([first.url, second.url], patient).get("b/k")).version, 3);
  assert.deepEqual([...first.asked, ...second.asked].map((r) => r.headers["tidewater-try"]), [undefined, "2"]);
  assert.ok(timesMs[1] - timesMs[0] >= 990);
});

test("a download that has been overtaken goes before its name's new reads", async (t) => {
  let firstArrived, secondArrived;
  const first = new Promise((resolve) => (firstArrived = resolve));
  const second = new Promise((resolve) => (secondArrived = resolve));
  const only = await box(t, firstArrived, serve(2), secondArrived, serve(3));
  const tidewater = new Tidewater([only.url], patient);

  const slow = tidewater.get("b/k");
  const overtaken = await first;
  await tidewater.get("b/k");
  serve(1)(overtaken);
  const repeated = await second;
  const later = tidewater.get("b/k");
  const leaving = new AbortController();
  const abandoned = tidewater.get("b/k", { signal: leaving.signal });
  await tidewater.get("b/other");
  leaving.abort();
  await assert.rejects(abandoned);
  serve(2)(repeated);
  assert.deepEqual([(await slow).version, (await later).version], [2, 3]);
  assert.deepEqual(only.asked.map((r) => r.url), ["/b/k", "/b/k", "/b/k", "/b/other", "/b/k"]);
});
