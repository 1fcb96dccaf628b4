// A reader for Tidewater networks, for browsers and Node. It has no dependencies.
//
//   const tidewater = new Tidewater(["https://edge.example"]);
//   const menu = await tidewater.get("menus/north-stand.json");
//   show(menu.json(), menu.version, menu.stale);
//
// The versions that get() resolves to never go backwards, whichever box answers and however many reads are in flight.

const ROUNDS = 5; // of every box; with the default patience, the last waits 16 s for each
const FIRST_PAUSE_MS = 100; // before the second round; it doubles
const REDISCOVER_MS = 60_000; // also about how long a reader stays at another site once its own is back
const DISCOVER_TIMEOUT_MS = 3000; // allows for a box that has to ask its neighbours first
const WAIT_S = 4; // for which a box holds a watch; also how long one that hangs goes unnoticed
const MAX_HELD = 3; // of the six connections that a browser opens to a host, without HTTPS
const LEAST_LOOK_MS = 1000; // between a watch's looks that bring nothing new
const KEPT_MATES = 5; // few, since a read that fails tries them all
const KEPT_OTHERS = 3;
const MANUAL = "tidewater-redirect=manual"; // has a box give a redirect as a 300, which fetch leaves to its caller
const REROUTED = "Tidewater-Rerouted";
const TAG_PARTS = /"(\d+)-([0-9a-f]{16})\b(?:.*-r(\d+))?/; // an ETag's number, what stands for a file's bytes, and its site's number
/** How often a read looks for a timing that is late. */
const TIMING_POLL_MS = 2;
const MAX_LATER_S = 30; // for which one box can keep a read waiting
const MAX_REDIRECTS = 20; // as in fetch

/** A box's explicit "no". `status` is 404 for a name that doesn't exist. */
export class Refusal extends Error {
  constructor(status, detail, stale = false) {
    super(detail);
    this.name = "Refusal";
    this.status = status;
    this.stale = stale;
  }
}

/** An answer older than one already handed out. It is never shown to the caller as a result. */
class Behind extends Error {
  constructor(of, version) {
    super(`version ${version} is older than one already seen`);
    this.of = of;
  }
}

// tidewater.d.ts describes the methods.
export class Tidewater {
  #given;
  #mates = []; // discovered, in the nearest site
  #others = []; // discovered, beyond it
  #favoured; // the box that last answered
  #discoverAtMs;
  #patienceMs;
  #seen;
  #sightings = new Map(); // what came with each of those numbers, in this run
  #overtaken = new Map(); // by name, a promise for the end of each download that a newer answer has overtaken
  #held = 0; // watches whose request a box is holding

  constructor(boxes, { patienceMs = 1000, seen = new Map(), discover = true } = {}) {
    if (!Array.isArray(boxes) || boxes.length === 0) throw new TypeError("give a list of at least one box's URL");
    const [first, ...rest] = boxes.map((box) => box.replace(/\/$/, ""));
    this.#given = [first, ...shuffleSites(rest.map((url) => ({ url }))).flat()];
    this.#favoured = this.#given[0];
    this.#discoverAtMs = discover ? 0 : Infinity;
    this.#patienceMs = patienceMs;
    this.#seen = seen;
  }

  async discover() {
    this.#discoverAtMs = Math.max(this.#discoverAtMs, performance.now() + REDISCOVER_MS);
    for (const box of new Set([...this.#given, ...this.#mates, ...this.#others])) {
      try {
        const { response, bytes } = await fetchWhole(`${box}/-/boxes`, {}, DISCOVER_TIMEOUT_MS);
        if (response.headers.has("Tidewater-Bucket")) {
          // This is a site's host name. At a box's own URL, its paths would name other buckets.
          this.#mates = [];
          this.#others = [];
          this.#favoured = box;
          return false;
        }
        if (isStale(response)) continue; // it may be a site's host name, unknown to this box
        const allowed = box.startsWith("https:") ? /^https:\/\// : /^https?:\/\//;
        const [mates, ...others] = shuffleSites(JSON.parse(new TextDecoder().decode(bytes)).boxes.filter(({ url }) => allowed.test(url)));
        if (!mates) continue;
        this.#mates = mates.slice(0, KEPT_MATES);
        this.#others = others.flat().slice(0, KEPT_OTHERS);
        const nearest = response.headers.has("Tidewater-Nearer") ? mates[0] : box;
        if (!this.#mates.includes(this.#favoured)) this.#favoured = nearest;
        return true;
      } catch {
        // The next box may know.
      }
    }
    return false;
  }

  async get(name, { version, signature, signal } = {}) {
    const { result } = await this.#read(name, { version, signature, signal }, { method: "GET" });
    return result;
  }

  async *watch(name, { signature, signal } = {}) {
    const path = pathOf(name, { signature });
    let shown; // the identity of what was last yielded, or null while the name doesn't exist
    for (let turn = 0; ; turn++) {
      const beganMs = performance.now();
      let stale = false;
      let news;
      let looked; // the newest version that this turn found, whatever else shows this client a newer one meanwhile
      let isOwn = false;
      try {
        // A browser's cache would otherwise hide a new version for as long as its publisher allows.
        const head = await this.#read(name, { signature, signal, isPeek: true }, { method: "HEAD", cache: "no-store" });
        stale = head.result.stale;
        looked = head.result.version;
        isOwn = head.isOwn;
        if (head.identity !== shown) {
          const whole = await this.#read(name, { signature, signal }, { method: "GET", cache: "no-cache" });
          looked = Math.max(looked, whole.result.version);
          stale ||= whole.result.stale;
          if (whole.identity !== shown) news = whole;
        }
      } catch (error) {
        signal?.throwIfAborted();
        const isAbsent = error instanceof Refusal && error.status === 404; // otherwise no box could answer, for now
        if (isFinal(error) && !isAbsent) throw error;
        stale = !isAbsent || error.stale;
        if (isAbsent && shown !== null) news = null;
      }
      const polled = isOwn ? looked : this.#newest(name);
      if (news !== undefined) {
        shown = news && news.identity;
        yield news && news.result;
      }
      // A box that is out of touch will hear of nothing new, so the others are asked in turn.
      const boxes = this.#inOrder();
      const box = boxes[stale ? turn % boxes.length : 0];
      const mayHold = this.#held < MAX_HELD || globalThis.location === undefined || box.startsWith("https:");
      const isNewer = (mayHold || stale) && (await this.#awaitNewer(box, name, polled + 1, path, signal, mayHold));
      if (!isNewer || news === undefined) await sleep(beganMs + (isNewer ? FIRST_PAUSE_MS : LEAST_LOOK_MS) - performance.now());
    }
  }

  /** Has a box hold a request until it has a version or deletion as new as is wanted, and says whether it does. Without mayHold, it only asks. */
  async #awaitNewer(box, name, wanted, path, signal, mayHold) {
    signal?.throwIfAborted();
    if (mayHold) this.#held++;
    const headers = mayHold ? { "Tidewater-Min-Version": String(wanted), Prefer: `wait=${WAIT_S}` } : {};
    try {
      const { response } = await fetchWhole(box + path, { method: "HEAD", cache: "no-store", headers }, WAIT_S * 1000 + this.#patienceMs, signal);
      const isNewer = nameOf({ response, redirected: response.redirected }, box, name) === name && Number(response.headers.get("Tidewater-Version")) >= wanted;
      if (isNewer) this.#favoured = box;
      return isNewer;
    } catch {
      return false; // the next read finds a box that works
    } finally {
      if (mayHold) this.#held--;
    }
  }

  #inOrder() {
    return [...new Set([this.#favoured, this.#given[0], ...this.#mates, ...this.#given, ...this.#others])];
  }

  /** A download that outlasts its name's versions would be overtaken every time, as by a watch. Once it has been, the name's new reads wait for it. */
  async #read(name, options, request) {
    const earlier = this.#overtaken.get(name);
    if (earlier) await settled(Promise.all(earlier), options.signal);
    let release;
    const setPrecedence = (isWanted) => {
      if (isWanted) release ??= this.#takePrecedence(name);
      else {
        release?.();
        release = undefined;
      }
    };
    try {
      return await this.#goRound(name, options, request, setPrecedence);
    } finally {
      setPrecedence(false);
    }
  }

  /** Has a name's new reads wait, until the function that it returns is called. */
  #takePrecedence(name) {
    const holders = this.#overtaken.get(name) ?? new Set();
    let end;
    const ended = new Promise((resolve) => (end = resolve));
    this.#overtaken.set(name, holders.add(ended));
    return () => {
      holders.delete(ended);
      if (holders.size === 0) this.#overtaken.delete(name);
      end();
    };
  }

  /** A peek is not handed to the caller, so its version doesn't count as seen: in a cut, its bytes may be out of reach. */
  async #goRound(name, { version, signature, signal, isPeek }, request, setPrecedence) {
    const path = pathOf(name, { version, signature });
    if (performance.now() >= this.#discoverAtMs) this.discover(); // for later reads: this one doesn't wait
    // From another origin, Tidewater-Min-Version costs a preflight for every name. Boxes are
    // nearly always up to date, so the header is sent only after an answer that was behind.
    // That may have come from the browser's own cache, which doesn't heed the header.
    let insistence;
    let failure;
    let tries = 0;
    // A box that says "later" ends its round, and comes last in the next, which waits as long as it asked.
    let laterMs = 0;
    const deferred = new Set();
    for (let round = 0; round < ROUNDS; round++) {
      if (round > 0) await sleep(Math.max(FIRST_PAUSE_MS << (round - 1), laterMs * (1 + Math.random() / 2)), signal);
      laterMs = 0;
      let staleRefusal; // stands only if the round ends with nothing better
      const favoured = this.#favoured;
      for (const box of [...this.#inOrder().filter((other) => !deferred.has(other)), ...deferred]) {
        signal?.throwIfAborted();
        tries++;
        let judge;
        try {
          const seenAt = (url) => (version ? {} : this.#headersFor(nameAt(url, box, name)));
          const answer = await fetchFollowing(box + path, { ...request, ...insistence, tries }, seenAt, this.#patienceMs << round, signal);
          laterMs = laterMsOf(answer.response);
          for (const { url, deletion } of answer.redirects) this.#note(nameAt(url, box, name), deletion);
          judge = () => this.#judge(nameOf(answer, box, name), version, answer, isPeek);
          // Nothing is awaited from here to the return, so no other read can slip in between.
          const result = judge();
          if (box !== favoured) this.#favoured = box; // or it would undo a discovery that has ended meanwhile
          return { result, identity: identityOf(answer, box, name), isOwn: nameOf(answer, box, name) === name };
        } catch (error) {
          if (isFinal(error)) throw error;
          if (error instanceof Refusal && error.status < 500) staleRefusal = judge;
          setPrecedence(error instanceof Behind && request.method === "GET");
          if (error instanceof Behind) {
            // The header would follow a redirect, so it is only for the name's own versions.
            const headers = error.of === name ? this.#headersFor(name) : {};
            insistence = { cache: "no-cache", headers };
          }
          failure = error;
        }
        if (laterMs > 0) {
          deferred.delete(box);
          deferred.add(box);
          break;
        }
      }
      signal?.throwIfAborted();
      if (laterMs > 0 && round < ROUNDS - 1) continue; // a box that was not asked may know better than a stale one
      try {
        staleRefusal?.(); // again, since a concurrent read may have passed it meanwhile
      } catch (error) {
        if (error instanceof Refusal) throw error;
      }
    }
    throw new Error(`no box could give ${name}: ${failure.message}`, { cause: failure });
  }

  #newest(name) {
    return Number(this.#seen.get(name) ?? 0);
  }

  #note(name, version) {
    if (version > this.#newest(name)) this.#seen.set(name, version);
  }

  /** The caller's store of numbers may have been changed by another page, and then only the number is known. */
  #latest(name) {
    const version = this.#newest(name);
    const sighting = this.#sightings.get(name);
    return sighting?.version === version ? sighting : { version, rank: version };
  }

  /** The tag says where the name led, and takes the number's place at a box that understands it. */
  #headersFor(name) {
    const { version, tag } = this.#latest(name);
    return { ...(version > 0 && { "Tidewater-Min-Version": String(version) }), ...(tag && { "Tidewater-Seen": tag }) };
  }

  /**
   * Remembers an answer, and says whether it is the latest of its name. At a site, a name may stand for several objects in turn.
   * A lower version must be another object's, and not an old one in a cut: so the box must have been in touch, or have known what was seen.
   */
  #see(name, now, stale, sentTag, isPeek) {
    const earlier = this.#latest(name);
    const isJudged = !stale || (sentTag !== undefined && sentTag === earlier.tag);
    if (now.rank < earlier.rank || (now.version < earlier.version && !isJudged)) {
      return now.version === earlier.version && now.file === earlier.file; // boxes may differ on since when it has led to the same file
    }
    if (isPeek) return true;
    if (now.version !== earlier.version) this.#seen.set(name, now.version);
    if (now.tag) this.#sightings.set(name, now);
    return true;
  }

  #judge(name, exact, { response, bytes, redirects, sentTag }, isPeek) {
    const text = () => new TextDecoder().decode(bytes);
    // A site's fallback may have the number of the file that it stands in for, so then the deletion is the answer.
    const deletion = response.headers.get("Tidewater-Deletion");
    const version = Number(deletion ?? response.headers.get("Tidewater-Version")); // a deletion's, in a 404
    const stale = redirects.some((redirect) => redirect.stale) || isStale(response);
    const isProblem = response.headers.get("Content-Type") === "application/problem+json";
    const isFromBox = response.ok ? response.status === 200 && version > 0 : isProblem || version > 0 || response.headers.has("Tidewater-Source");
    if (response.status < 500 && !isFromBox) throw new Error(`${response.url} does not answer like a Tidewater box`);
    if (response.ok && exact && version !== Number(exact)) {
      throw new Refusal(400, `version ${version} was given for version ${exact}; a site's host name has only the newest, so use a box's own URL`);
    }
    const isDenial = response.status === 404 || (version > 0 && response.status < 500); // an origin's takedown may be a 403
    if (response.ok || isDenial) {
      if (exact) this.#note(name, version);
      else if (!this.#see(name, sightingOf(response, version), stale, sentTag, isPeek && response.ok && !deletion)) throw new Behind(name, version);
    }
    if (deletion) throw new Refusal(404, `${name} was deleted`, stale);
    if (!response.ok) throw new Refusal(response.status, isProblem && bytes.length > 0 ? JSON.parse(text()).detail : `the answer was ${response.status}`, stale);
    return {
      bytes,
      version,
      stale,
      source: response.headers.get("Tidewater-Source"),
      contentType: response.headers.get("Content-Type"),
      text,
      json: () => JSON.parse(text()),
    };
  }
}

/** Whether another box would only say the same. Behind a stale redirect it might not, since the name may lead elsewhere by now. */
function isFinal(error) {
  return error instanceof Refusal && error.status < 500 && !error.stale;
}

function pathOf(name, { version, signature }) {
  const segments = name.split("/");
  if (segments.some((s) => s === "." || s === "..")) throw new TypeError('a name may not have a "." or ".." segment');
  const query = [version && `version=${version}`, signature].filter(Boolean).join("&");
  return `/${segments.map(escapeSegment).join("/")}${query && `?${query}`}`;
}

/** Spells a key as boxes do. An origin may answer any other spelling differently, so that has versions of its own. */
function escapeSegment(segment) {
  return encodeURIComponent(segment).replace(/%(24|26|2C|3A|3D|40)/g, (escape) => decodeURIComponent(escape));
}

/** The name that an answer is of. After a redirect, as from a bucket's origin, that is another, with versions of its own. */
function nameOf({ response, redirected }, box, asked) {
  return redirected ? nameAt(response.url, box, asked) : asked;
}

/** Tells apart the objects that a path may lead to. A version can't, since all the files of a release have one. */
function identityOf(answer, box, asked) {
  const version = answer.response.headers.get("Tidewater-Version");
  return JSON.stringify([nameOf(answer, box, asked), version, sightingOf(answer.response, Number(version)).file]);
}

/** An answer's rank is its version or, if that is later, the position from which its name has led there. */
function sightingOf(response, version) {
  const tag = response.headers.get("ETag") ?? "";
  const [isOurs, number = 0, file, site = 0] = TAG_PARTS.exec(tag) ?? [];
  const rerouted = isOurs ? site : response.headers.get(REROUTED); // a service's answer has no tag of ours
  return { version, rank: Math.max(version, Number(number), Number(rerouted)), file, tag: isOurs && tag };
}

function nameAt(url, box, asked) {
  const base = new URL(`${box}/`, globalThis.location?.href);
  const to = new URL(url);
  const path = decodeURIComponent(to.pathname);
  if (to.host === base.host && path.startsWith(base.pathname)) return path.slice(base.pathname.length);
  return path.endsWith(`/${asked}`) ? asked : to.origin + path; // a proxy's, as to HTTPS; or else beyond the network
}

/** Ends early if the signal aborts. */
function sleep(ms, signal) {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", end);
      resolve();
    };
    const timer = setTimeout(end, Math.max(ms, 0));
    signal?.addEventListener("abort", end);
  });
}

/** Waits for a promise, and rejects if the signal aborts first. */
function settled(promise, signal) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abort = () => reject(signal.reason);
    signal?.addEventListener("abort", abort);
    promise.then(resolve).finally(() => signal?.removeEventListener("abort", abort));
  });
}

/** How long to ask no site-mate of a box that says that they would do no better, or 0. */
function laterMsOf({ status, headers }) {
  if (status !== 503 || headers.get("Tidewater-Retry") !== "later") return 0;
  return Math.min(Math.max(Number(headers.get("Retry-After")) || 1, 1), MAX_LATER_S) * 1000;
}

/** Marks a try after the first, unless that would cost the box a preflight too. */
function headersOf(url, { headers = {}, tries }) {
  const isCrossOrigin = globalThis.location && new URL(url, location.href).origin !== location.origin;
  const isFree = !isCrossOrigin || Object.keys(headers).length > 0;
  return tries > 1 && isFree ? { ...headers, "Tidewater-Try": String(tries) } : headers;
}

/** Groups boxes' URLs by site, and shuffles each, so that a dead box's readers spread over the rest. */
function shuffleSites(boxes) {
  const sites = new Map(boxes.map(({ site }) => [site, []]));
  for (const { site, url } of boxes) {
    const urls = sites.get(site);
    urls.splice(Math.floor(Math.random() * (urls.length + 1)), 0, url);
  }
  return [...sites.values()];
}

function isStale(response) {
  return response.headers.has("Tidewater-Stale");
}

/**
 * fetch hides a redirect's headers: its stale mark, and the deletion that it may stand for. So a read that was redirected is
 * made again, a step at a time. A redirect need have no version to judge it by, so each step tells the box what seenAt gives for its URL.
 */
async function fetchFollowing(url, request, seenAt, patienceMs, signal) {
  const redirects = [];
  const direct = await fetchPresent(url, { ...request, onlyDirect: true }, patienceMs, signal);
  if (!direct.response.redirected) return { ...direct, redirects };
  for (let step = 0; step <= MAX_REDIRECTS; step++) {
    const to = new URL(url, globalThis.location?.href);
    if (!to.search.includes(MANUAL)) to.search += to.search ? `&${MANUAL}` : MANUAL;
    const answer = await fetchPresent(to.href, { ...request, headers: seenAt(to) }, patienceMs, signal);
    const { response } = answer;
    if (response.status !== 300) return { ...answer, redirects, redirected: step > 0 || response.redirected };
    redirects.push({ url: to, stale: isStale(response), deletion: Number(response.headers.get("Tidewater-Version")) });
    const location = response.headers.get("Location");
    if (location === null) throw new Error(`${to.href} is redirected, and this page may not see where to`);
    url = new URL(location, response.url);
  }
  throw new Error(`${url} is too many redirects away`);
}

/** Asks again if only a least version with no tag kept the box from giving a site's present stand-in. */
async function fetchPresent(url, request, patienceMs, signal) {
  const answer = await fetchCurrent(url, request, patienceMs, signal);
  const isOutranked = answer.response.status === 503 && answer.response.headers.has(REROUTED);
  return isOutranked ? fetchCurrent(url, { ...request, headers: {} }, patienceMs, signal) : answer;
}

/** A browser's cache keeps a stale mark with its copy, and no 304 takes that away. So a mark is checked with the box. */
async function fetchCurrent(url, request, patienceMs, signal) {
  const answer = await fetchWhole(url, request, patienceMs, signal);
  const mayBeKept = globalThis.location && request.cache !== "no-store" && answer.response.ok;
  if (!mayBeKept || !isStale(answer.response)) return answer;
  const now = await fetchWhole(url, { ...request, method: "HEAD", cache: "no-store" }, patienceMs, signal).catch(() => answer);
  if (now.response.status >= 500 || isStale(now.response)) return answer;
  return fetchWhole(url, { ...request, cache: "reload" }, patienceMs, signal);
}

/** Fetches a whole body, but no redirect's target if the request is onlyDirect. It gives up on a box that is silent for patienceMs. */
async function fetchWhole(url, request, patienceMs, signal) {
  const attempt = new AbortController();
  const abort = () => attempt.abort(new Error("the box stopped answering"));
  const sentTag = request.headers?.["Tidewater-Seen"];
  let silence;
  const alive = () => {
    clearTimeout(silence);
    silence = setTimeout(abort, patienceMs);
  };
  signal?.addEventListener("abort", abort);
  const timings = [];
  const note = (entries) => timings.push(...entries.filter((timing) => timing.name === new URL(url, location.href).href));
  const observer = globalThis.location && globalThis.PerformanceObserver && new PerformanceObserver((seen) => note(seen.getEntries()));
  observer?.observe({ type: "resource" });
  try {
    alive();
    const response = await fetch(url, { ...request, headers: headersOf(url, request), credentials: "omit", signal: attempt.signal });
    if (request.method === "HEAD") return { response, bytes: new Uint8Array(), sentTag };
    if (response.redirected && request.onlyDirect) {
      await response.body.cancel();
      return { response, bytes: new Uint8Array() };
    }
    const chunks = [];
    for (const reader = response.body.getReader(); ; ) {
      alive();
      const { done, value } = await reader.read();
      if (done) break;
      chunks.push(value);
    }
    const bytes = new Uint8Array(await new Blob(chunks).arrayBuffer());
    const isTimed = () => timings.some((timing) => timing.decodedBodySize === bytes.length || timing.encodedBodySize === 0);
    for (note(observer?.takeRecords() ?? []); observer && needsTiming(response.headers, bytes.length) && !isTimed(); note(observer.takeRecords())) {
      await sleep(TIMING_POLL_MS, attempt.signal);
      attempt.signal.throwIfAborted();
    }
    if (endsShort(response.headers, bytes.length, timings)) throw new Error("the transfer was broken off");
    return { response, bytes, sentTag };
  } finally {
    clearTimeout(silence);
    observer?.disconnect();
    signal?.removeEventListener("abort", abort);
  }
}

/** Only its timing tells whether a publisher's own encoding came whole, and that may follow the body. */
function needsTiming(headers, gotBytes) {
  return gotBytes > 0 && headers.has("Content-Encoding") && !headers.has("Tidewater-Decoded-Length") && headers.has("Content-Length");
}

/** Some browsers let a body end short without an error. An encoded one has been unpacked, so only its timing tells how much came. */
function endsShort(headers, gotBytes, timings) {
  const wholeBytes = headers.get(headers.has("Content-Encoding") ? "Tidewater-Decoded-Length" : "Content-Length");
  if (wholeBytes !== null) return gotBytes !== Number(wholeBytes);
  const sentBytes = Number(headers.get("Content-Length"));
  if (gotBytes === 0) return sentBytes > 0; // no timing tells of an empty body, so a box gives that one's length
  return timings.some((timing) => timing.decodedBodySize === gotBytes && timing.encodedBodySize > 0 && timing.encodedBodySize < sentBytes);
}
