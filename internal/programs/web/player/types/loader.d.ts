// The types that the loader's scripts share. Those that a site sees are in ../layermesh-loader.d.ts.

type LoaderState = import("../layermesh-loader.js").State;
type LoaderStats = import("../layermesh-loader.js").Stats;
type LoaderOptions = import("../layermesh-loader.js").Options;

/** Bytes of a URL. `to` is the first beyond them. If it is open, any that follow are wanted too. */
interface Span { from: number; to: number; open?: boolean }

/** How many ms a request waited for its first byte, and then for the rest. */
interface Timing { wait: number; ms: number }

/** The ETag is missing if CORS hides it. */
interface Receipt extends Timing { etag?: string | null }

/** An answer by the player's own loader, and what that gave with it. If it is signed, the bytes are a whole file that the peer has checked. */
interface Got<R = unknown> extends Receipt { bytes: Bytes; status: number; reply: R; signed?: boolean }

/** A player's request for a file of video, as its adapter describes it. Rates are in bytes a ms. */
interface PlayerRequest<R = unknown> {
  url: string;
  /** Set if the file is itself a range. */
  span?: Span;
  video: HTMLMediaElement | null;
  /** What the bar is to follow, if not the video. */
  frame?: Element | null;
  /** Where the file begins on the video's timeline, if the player says. */
  start?: number;
  /** The player times out after so many ms. */
  patience?: number;
  /** Whether the player would play it while it is still coming. */
  prompt?: boolean;
  /** The rate that the player's best rendition declares. */
  best?: number;
  /** Makes a request by the player's own loader, with a range if one is given, and calls `heard` as bytes come. It rejects with any `status`. */
  get(span: Span | undefined, signal: AbortSignal, heard: () => void): Promise<Got<R>>;
  /** Tells the player that its line has fallen to a rate, by some factor, as a file of some size has shown. */
  slowed(rate: number, factor: number, size: number): void;
}

/** The same, behind its guard. */
interface Errand<R = unknown> extends PlayerRequest<R> {
  began: number;
  signal: AbortSignal;
  get(span: Span | undefined, signal: AbortSignal): Promise<Got<R>>;
}

/** What a player's adapter is given, for its guards. */
interface Depot {
  /** Gives nothing, at once or later, if the player is to load the file as it would with no mesh. `loaded` then follows. */
  take<R>(errand: Errand<R>): Promise<Got<R> | undefined> | undefined;
  /** Takes word that nothing is coming, of a range or from the peer, and reports whether to wait no longer. */
  givesUp(errand: Errand, onRange: boolean): boolean;
  loaded(errand: Errand, receipt: Receipt & { size: number }): void;
  fail(error: unknown): void;
  destroy(): void;
}

interface Head { rollout: number; edition: number; again: number; note: string }

/** A file, as the list of tracks knows it. Its name is made from so many parts of its path. A segment is in ms. */
interface Found { track: string; link: string; name: string; parts: number; segment: number }

type Verdict = "whole" | "not_carried" | "unanswered" | "differs" | "no_ranges";

/** What a swarm's peer calls. A range is answered with a status of 0 if it failed. */
interface SwarmEvents {
  get(id: number, name: string, from: number, to: number, last: boolean): void;
  cancel(id: number): void;
  done(name: string, verdict: Verdict, file: Bytes, fromMesh: number): void;
  posted(head: Head): void;
}

/** The peer in one swarm, as ../../wasm/loader.go makes it. */
interface GoSwarm {
  want(name: string, withinMs: number): void;
  unwant(name: string): void;
  answer(id: number, status: number, body: Bytes, etag: string): void;
  /** The download is in bytes a ms, and is 0 unless the mesh has found the viewer's line full. */
  stats(): Pick<LoaderStats, "fromPeers" | "fromOrigin" | "served" | "sent" | "parents" | "children"> & { download: number; leastUpload: number; refused: boolean };
  setUpload(limit: number): void;
  leave(): void;
}

interface GoLoader {
  /** Takes a link's list of tracks, or says what is wrong with it. */
  open(link: string, list: Bytes): Head | string;
  find(url: string, offset: number): Found | null;
  join(link: string, upload: number, events: SwarmEvents): GoSwarm;
  leave(): void;
}
