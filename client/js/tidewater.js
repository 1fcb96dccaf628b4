// A reader for Tidewater networks, for browsers and Node. It has no dependencies.
//
//   const tidewater = new Tidewater(["https://edge.example"]);
//   const menu = await tidewater.get("menus/north-stand.json");
//   show(menu.json(), menu.version, menu.stale);
//
// The versions that get() resolves to never go backwards, whichever box answers and however many
// reads are in flight. A cookie can't promise that, because concurrent answers overwrite each other's.

const ROUNDS = 5; // of every box; with the default patience, the last waits 16 s for each
const FIRST_PAUSE_MS = 100; // before the second round; it doubles

/** A box's explicit "no". `status` is 404 for a name that doesn't exist. */
export class Refusal extends Error {
  constructor(status, detail) {
    super(detail);
    this.name = "Refusal";
    this.status = status;
  }
}

/** An answer older than one already handed out. It is never shown to the caller as a result. */
class Behind extends Error {}

export class Tidewater {
  #boxes;
  #patienceMs;
  #seen;
  #favoured = 0; // the box that last answered

  /**
   * @param {string[]} boxes Base URLs. The first is asked first. Each client puts the others in an order
   *   of its own, so that the readers of a box that dies are shared among them.
   * @param {object} [options]
   * @param {number} [options.patienceMs] How long a box may be silent before the next is tried. It doubles each round.
   * @param {Map<string, number>} [options.seen] The newest version seen of each name. Pass anything
   *   with get and set, such as a wrapper of localStorage, to remember across page loads.
   */
  constructor(boxes, { patienceMs = 1000, seen = new Map() } = {}) {
    if (!Array.isArray(boxes) || boxes.length === 0) throw new TypeError("give a list of at least one box's URL");
    this.#boxes = boxes.map((box) => box.replace(/\/$/, ""));
    for (let i = this.#boxes.length - 1; i > 1; i--) {
      const j = 1 + Math.floor(Math.random() * i);
      [this.#boxes[i], this.#boxes[j]] = [this.#boxes[j], this.#boxes[i]];
    }
    this.#patienceMs = patienceMs;
    this.#seen = seen;
  }

  /**
   * Reads a whole object: the newest, or exactly `version`. It never resolves to part of one.
   * @param {string} name "bucket/any/key"
   * @param {{version?: number, signal?: AbortSignal}} [options]
   * @returns {Promise<{bytes: Uint8Array, version: number, stale: boolean, source: string,
   *   contentType: string, text(): string, json(): any}>}
   */
  async get(name, { version, signal } = {}) {
    const segments = name.split("/");
    if (segments.some((s) => s === "." || s === "..")) throw new TypeError('a name may not have a "." or ".." segment');
    const path = `/${segments.map(encodeURIComponent).join("/")}${version ? `?version=${version}` : ""}`;
    // From another origin, Tidewater-Min-Version costs a preflight for every name. Boxes are
    // nearly always up to date, so the header is sent only after an answer that was behind.
    let insist = false;
    let failure;
    for (let round = 0; round < ROUNDS; round++) {
      if (round > 0) await new Promise((resolve) => setTimeout(resolve, FIRST_PAUSE_MS << (round - 1)));
      const start = this.#favoured;
      for (let i = 0; i < this.#boxes.length; i++) {
        signal?.throwIfAborted();
        const index = (start + i) % this.#boxes.length;
        const headers = insist ? { "Tidewater-Min-Version": String(this.#newest(name)) } : {};
        try {
          const { response, bytes } = await fetchWhole(this.#boxes[index] + path, headers, this.#patienceMs << round, signal);
          // Nothing is awaited from here to the return, so no other read can slip in between.
          const result = this.#judge(name, Boolean(version), response, bytes);
          this.#favoured = index;
          return result;
        } catch (error) {
          if (error instanceof Refusal && error.status < 500) throw error;
          insist ||= error instanceof Behind;
          failure = error;
        }
      }
    }
    signal?.throwIfAborted();
    throw new Error(`no box could give ${name}: ${failure.message}`, { cause: failure });
  }

  #newest(name) {
    return Number(this.#seen.get(name) ?? 0);
  }

  #judge(name, exact, response, bytes) {
    const text = () => new TextDecoder().decode(bytes);
    const version = Number(response.headers.get("Tidewater-Version")); // a deletion's, in a 404
    if (response.ok && !(version > 0)) throw new Error(`${response.url} does not answer like a Tidewater box`);
    if (response.ok || response.status === 404) {
      if (!exact && version < this.#newest(name)) throw new Behind(`version ${version} is older than one already seen`);
      if (version > this.#newest(name)) this.#seen.set(name, version);
    }
    if (!response.ok) {
      const problem = response.headers.get("Content-Type") === "application/problem+json";
      throw new Refusal(response.status, problem ? JSON.parse(text()).detail : `the answer was ${response.status}`);
    }
    return {
      bytes,
      version,
      stale: response.headers.has("Tidewater-Stale"),
      source: response.headers.get("Tidewater-Source"),
      contentType: response.headers.get("Content-Type"),
      text,
      json: () => JSON.parse(text()),
    };
  }
}

/** Fetches a whole body, and gives up on a box that is silent for patienceMs. */
async function fetchWhole(url, headers, patienceMs, signal) {
  const attempt = new AbortController();
  const abort = () => attempt.abort(new Error("the box stopped answering"));
  let silence;
  const alive = () => {
    clearTimeout(silence);
    silence = setTimeout(abort, patienceMs);
  };
  signal?.addEventListener("abort", abort);
  try {
    alive();
    const response = await fetch(url, { headers, credentials: "omit", signal: attempt.signal });
    const chunks = [];
    for (const reader = response.body.getReader(); ; ) {
      alive();
      const { done, value } = await reader.read();
      if (done) break;
      chunks.push(value);
    }
    const bytes = new Uint8Array(await new Blob(chunks).arrayBuffer());
    // Some browsers let a body end short without an error. An encoded one has been unpacked by now.
    const length = response.headers.get("Content-Length");
    if (length !== null && !response.headers.has("Content-Encoding") && bytes.length !== Number(length)) {
      throw new Error("the transfer was broken off");
    }
    return { response, bytes };
  } finally {
    clearTimeout(silence);
    signal?.removeEventListener("abort", abort);
  }
}
