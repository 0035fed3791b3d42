// The types that the player's scripts share. Those that a site sees are in ../layermesh-player.d.ts.

type Player = import("../layermesh-player.js").LayermeshPlayer;
type PlayerState = import("../layermesh-player.js").State;
type PlayerStats = import("../layermesh-player.js").Stats;
type Programme = import("../layermesh-player.js").Programme;
type Quality = import("../layermesh-player.js").Quality;
type TimedData = import("../layermesh-player.js").TimedData;
type Fault = import("../layermesh-player.js").Shown["reason"];
type Bytes = Uint8Array<ArrayBuffer>;

/** The element's nodes, by their ids. */
type UI = Record<string, HTMLElement> & {
  video: HTMLVideoElement; remote: HTMLVideoElement; sharing: HTMLSelectElement; address: HTMLInputElement; volume: HTMLInputElement;
  quality: HTMLSelectElement; sound: HTMLSelectElement; subtitles: HTMLSelectElement;
};

/** What the viewer is told. A heading means that there is no picture to show. A warning goes over whatever is shown. */
interface Description { state: PlayerState; reason: string; label: string; heading: string; advice: string; warning: string }

/** What the peer would have it told. An obstacle is a state that waiting is unlikely to end. */
interface Explanation extends Description { obstacle: PlayerState | "" }

/** What is on, and the origin's time. A match's first and last segments are 0 until it has them. */
interface Showing { programme: Programme; matches: (Omit<Programme, "next"> & { first: number; last: number })[]; now_ms: number }

interface TicketRequest { broadcast: string; key?: string }

/** The segments that a relay or the CDN has for those who rewind, and the seconds that each lasts. */
interface Reach { first: number; last: number; length: number }

/** What became of a segment. One that is live and has no layers was skipped. */
type Seen = "live" | "replayed" | "unwatched";

/** The running peer, as ../../wasm/main.go makes it. */
interface GoPeer {
  name: string;
  tickets: { broadcast: string; address: string; refuse(token: string): string } | null;
  /** Each returns a way to give up. The result is null if there is no such thing, false if there are only wrong copies, and undefined if it cannot be had now. */
  recall: {
    reach(done: (reach: Reach | null | false | undefined) => void): () => void;
    segment(done: (segment: Recalled | null | false | undefined) => void, seq: number, mostLayers: number, mostKbps: number, lastSeq: number, lastRendition: number): () => void;
    sound(done: (sound: Bytes | null | false | undefined) => void, seq: number, name: string): () => void;
  };
  diary: { describe(device: string, network: string): void; note(how: Seen, layers: number, length: number, ago: number): void };
  hls(): string;
  stats(): Omit<PlayerStats, "layers" | "ladder" | "delay" | "played" | "skipped" | "received">;
  explain(facts: { dark: boolean; noWebRTC: boolean; forbidden: boolean; offline: boolean }): Explanation;
  showing(): Showing | null;
  /** The number of the last segment if the broadcast is off air, and otherwise 0. */
  aired(): number;
  affords(limit: number): boolean;
  setUpload(limit: number): void;
  setMostKbps(kbps: number): void;
  setSound(name: string): void;
  setLead(seconds: number): void;
  adopt(token: string): void;
  leave(): void;
}

/** The same, with the facts of its connections filled in. */
interface Peer extends Omit<GoPeer, "explain"> { explain(dark: boolean): Explanation }

/**
 * What is to be shown of a segment. The top is the layer of a rendition, whose number counts from 0, and any added layer has more of its frames.
 * If it continues, it can be decoded only straight after the same rendition of the segment before. Any sound is a commentary, whose name is the voice.
 */
interface Layers { seq: number; layers: number; base: Bytes; top: Bytes; added?: Bytes; rendition?: number; continues?: boolean; sound?: Bytes; voice?: string }
/** A segment as the peer hands it over, due in so many seconds, or later by up to its doubt. A skip has no layers, and only its number. So many numbers up to it are vacant, with no video. */
interface Handed extends Layers { ladder: number; delay: number; left: number; doubt?: number; vacant?: number; run?: Run }
/** A segment is the count'th of a run, which began to fall due its age before it. The marks are the origin's bulletin of timed data. */
interface Run { count: number; due?: number; age?: number; marks?: string }
/** So many of its layers came, or were left only because they could not have been shown. */
interface Recalled extends Handed { held: number }
interface DueSegment extends Handed { due: number; qualities?: Quality[]; sounds?: { label: string; language: string }[] }
interface Outcome extends DueSegment { reason: Fault; start: number }
/** A segment of a replay, where it starts in the video, and the seconds that were left out before it. */
interface Replayed extends Pick<Handed, "seq" | "layers" | "base" | "vacant" | "voice"> { start: number; lost: number }

/** Where a segment is in the video, how long its longest picture lasts, and when it is due. */
interface Placed { start: number; length: number; frame: number; due: number; doubt?: number; delay?: number }

interface Sample { offset: number; size: number; start: number; end: number; ticks: number; delay: number; length: number }
interface Track { id: number; header: Bytes; fragment: Bytes; view: DataView; samples: Sample[] }
interface Tracks { video: Track; lowest: Track; sound: Track; subtitles: Subtitles[] }
/** A segment's part of one track. Its cues are plain text, and their times are in seconds from the first picture. */
interface Subtitles { label: string; language: string; cues: { from: number; to: number; text: string }[] }

/** Takes a pipe's events: the kind, and what ../../wasm/exchange.go expects with it. */
type PipeListener = (kind: number, ...details: unknown[]) => unknown;

// ../../pack supplies these four.
declare const MODULE_FILE: string;
declare const MODULE_BYTES: number;
declare module "*.css" {
  const text: string;
  export default text;
}
declare module "go:wasm_exec" {
  export default function (globals: object, setTimeout: unknown, clearTimeout: unknown): {
    importObject: WebAssembly.Imports; exited: boolean; exit(status: number): void; run(instance: WebAssembly.Instance): Promise<void>;
  };
}

// ../../static/hint.js may leave this.
declare var layermeshHint: { socket: WebSocket; heard: unknown[] } | undefined;

// And ../first-visit.js this.
declare var layermeshVisit: undefined | {
  timers: Timers;
  tracker: string; direct: string; began: number; visit: import("../visit.js").Visit; heard: Parameters<PipeListener>[]; listener: PipeListener;
  turns: (import("../knock.js").Turn & { direct: string })[];
};

// A site may have loaded hls.js.
declare var Hls: undefined | {
  isSupported(): boolean;
  new (): {
    on(type: "hlsError", listener: (type: string, error: { fatal: boolean }) => unknown): void;
    loadSource(address: string): void; attachMedia(video: HTMLVideoElement): void; destroy(): void;
  };
};

// Only some browsers have these.
declare var ManagedMediaSource: typeof MediaSource | undefined;
declare var trustedTypes: { createPolicy(name: string, rules: { createScriptURL(): string }): { createScriptURL(input: string): string } };
interface Navigator { connection?: Partial<EventTarget> & { type?: string; saveData?: boolean } }
interface HTMLVideoElement { webkitEnterFullscreen?(): void }

/** What timers.js keeps. `worker` is set once it has loaded. */
interface Timers {
  pending: Map<number, { callback: () => unknown; due: number; own?: number }>;
  last: number;
  waryUntil: number;
  checking: boolean;
  worker?: Worker;
}
