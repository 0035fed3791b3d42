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

/** An answer by the player's own loader, and what that gave with it. If the line has fallen, by some factor, the player hears of it later than it would have. */
interface Got<R = unknown> extends Receipt { bytes: Bytes; status: number; reply: R; fallen?: number }

/** A player's request for a file of video. */
interface Errand<R = unknown> {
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
  signal: AbortSignal;
  /** Makes the player's own request, with a range if one is given. It rejects with the player's own error, and its `status`. */
  get(span: Span | undefined, signal: AbortSignal): Promise<Got<R>>;
}

/** What a player's adapter is given. */
interface Depot {
  /** Returns nothing if the player is to load the file as it would with no mesh, and then to call `loaded`. */
  take<R>(errand: Errand<R>): Promise<Got<R>> | undefined;
  loaded(errand: Errand, bytes: number, receipt: Receipt): void;
  destroy(): void;
}

interface Head { rollout: number; edition: number; again: number; note: string }

/** A file, as the list of tracks knows it. The rate is the rendition's, in bytes a ms, and a segment is in ms. */
interface Found { track: string; link: string; name: string; rate: number; segment: number; top: boolean }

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
  /** Takes the list of tracks, or says what is wrong with it. */
  open(list: Bytes): Head | string;
  find(url: string, offset: number): Found | null;
  join(link: string, upload: number, events: SwarmEvents): GoSwarm;
  leave(): void;
}
