/** A box's explicit "no". `status` is 404 for a name that doesn't exist. */
export class Refusal extends Error {
  constructor(status: number, detail: string, stale?: boolean);
  readonly status: number;
  /** Whether the name may have been published since its deletion, unknown to the box, or may no longer redirect to what was refused. */
  readonly stale: boolean;
}

/** The latest version seen of each name. A Map will do, and so will a wrapper of localStorage. */
export interface Seen {
  get(name: string): number | string | null | undefined;
  set(name: string, version: number): unknown;
}

export interface Options {
  /** How long a box may be silent before the next is tried. It doubles each round. The default is 1000. */
  patienceMs?: number;
  /** Pass one that lasts, to remember across page loads. */
  seen?: Seen;
  /** False keeps to the boxes given, where reads would otherwise also fail over to those near them. */
  discover?: boolean;
}

export interface ReadOptions {
  /** The only version that will do, however old. */
  version?: number;
  /** For a private bucket: the query string from `tidewater sign`. */
  signature?: string;
  signal?: AbortSignal;
}

/** All of one version. */
export interface Result {
  readonly bytes: Uint8Array;
  readonly version: number;
  /** Whether there may be a newer version, which the box can't reach. */
  readonly stale: boolean;
  /** Where the first bytes were. */
  readonly source: "box" | "site" | "remote";
  readonly contentType: string;
  text(): string;
  json<T = unknown>(): T;
}

/** A reader whose versions never go backwards, whichever box answers and however many reads are in flight. */
export class Tidewater {
  /** @param boxes Base URLs. The first is asked first, and the others in an order of this client's own. */
  constructor(boxes: readonly string[], options?: Options);
  /** Reads a whole object, whose name looks like "bucket/any/key". It never resolves to part of one. */
  get(name: string, options?: ReadOptions): Promise<Result>;
  /**
   * Yields the newest version, and then each newer one as it comes, or null while the name doesn't exist. Of versions
   * that come faster than they are read, it skips to the newest. It outlasts any box, and ends only with its signal or a 4xx that is not stale.
   */
  watch(name: string, options?: Omit<ReadOptions, "version">): AsyncGenerator<Result | null, never>;
  /** Learns of the boxes nearby, and says whether it could. Reads do this by themselves, once a minute. */
  discover(): Promise<boolean>;
}
