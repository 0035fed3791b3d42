/**
 * The last five come with an `error` event. `low_limit` lasts until the upload limit changes. While `stats` is not null the player is still
 * trying, and may yet play. `hls` follows `unsupported` if the viewer takes the offer of a relay's HLS. `fallback` is the site's own HLS, from `fallbackSrc`.
 */
export type State =
  | "idle" | "joining" | "queued" | "base_only" | "playing" | "replay" | "waiting" | "off_air" | "no_video" | "no_ticket" | "hls" | "fallback"
  | "low_limit" | "blocked" | "bad_link" | "unsupported" | "failed";

/** Counts are from when the player joined. */
export interface Stats {
  /** Layers played in the newest segment, which is 0 if it was skipped, and layers in the broadcast. */
  layers: number;
  ladder: number;
  /** Seconds from when the origin has a segment until it is played. */
  delay: number;
  /** Segments that were shown, and that were not. Those that were `unwatched` or had `no_video` are neither. */
  played: number;
  skipped: number;
  /** Neighbours that it receives from, and sends to. */
  parents: number;
  children: number;
  /** Bytes of video received: in all, and from each kind of parent. */
  received: number;
  fromOrigin: number;
  fromPeers: number;
  fromCdn: number;
  /** The part of `fromPeers` that came from a relay, and the address of the relay or CDN in use, or "". */
  fromRelay: number;
  relay: string;
  /** Bytes of video sent to other viewers. */
  served: number;
  /** Bytes sent of every kind, with an estimate of headers and acknowledgements. */
  sent: number;
  /** Why it has no connection, in technical words for a log, or "". */
  diagnosis: string;
  /** "expiring" means that renewal is failing. It and "lacking" have a message, which the viewer is shown. */
  ticket: { state: "unneeded" | "awaited" | "valid" | "expiring" | "lacking"; message: string };
}

export interface Segment {
  seq: number;
  /** 0 if it was skipped. */
  layers: number;
}

export interface Shown extends Segment {
  /** Why fewer layers were shown than came, or "". "unwatched" means that the player was paused or behind live, or its tab hidden. */
  reason: "" | "late" | "undecodable" | "no_video" | "unwatched";
}

/** What some number of layers gives. */
export interface Quality {
  /** The picture's shorter side, or 0 if that is not known. */
  lines: number;
  /** The rate of that layer and all below it. */
  kbps: number;
  /** How many layers that is, if it comes from the mesh. Some layers are empty or only add frames, so there may be more layers than qualities. */
  layers?: number;
}

/** A piece of the feed's timed data. */
export interface TimedData {
  type: "scte35" | "id3" | "daterange";
  /** Its segment, and the seconds from that segment's first picture to its own. */
  seq: number;
  offset: number;
  /** A splice_info_section, an ID3v2 tag, or a date range's attributes as text. */
  data: Uint8Array;
  /** What a splice_insert says, or a date range's SCTE35-OUT or SCTE35-IN. A break begins with "out", and `duration` is the seconds that it is planned to last. */
  splice?: {
    way: "out" | "in"; id: number; duration: number | null;
    /** Only if the viewer missed the break's start: the seconds from that to this segment's first picture. */
    elapsed?: number;
  };
  /** A date range's, without their quotes. */
  attributes?: Record<string, string>;
}

export interface Match {
  id: number;
  /** Plain text, as the operator typed it. It is empty for what was on air before the first match was scheduled. */
  title: string;
  state: "scheduled" | "live" | "ended";
  /** When it started or is to, in ms from the Unix epoch. */
  start_ms: number;
}

/** The match whose picture is on the screen, which counts as live, or one that has lately ended, or else the next. */
export interface Programme extends Match {
  /** The soonest that is scheduled, which may be the same one. */
  next: Match | null;
}

/** These bubble, up to the window. */
export interface LayermeshEventMap {
  /** When any of these changes. `message` is what covers the picture, or "". */
  "layermesh:state": CustomEvent<{ state: State; reason: string; message: string }>;
  /** When `programme` changes, in step with the picture. */
  "layermesh:programme": CustomEvent<Programme | null>;
  /** Once a second. */
  "layermesh:stats": CustomEvent<Stats>;
  /** As each falls due, with the layers that have come for the screen. */
  "layermesh:segment": CustomEvent<Segment>;
  /** Once for each of those, in order, with the layers that were played: when its picture is on the screen, or it is too late for that. */
  "layermesh:shown": CustomEvent<Shown>;
  /** As each segment comes on the screen while the player is behind live. It is in no count, and no other event. */
  "layermesh:replayed": CustomEvent<Segment>;
  /** A deadline has come with no word of whether a segment was made for it. `due_ms` is on the origin's clock. */
  "layermesh:missed": CustomEvent<{ due_ms: number }>;
  /** As its picture is shown, in a replay too. */
  "layermesh:timed": CustomEvent<TimedData>;
  /** When `maxKbps` or `qualities` changes, whoever changed it. */
  "layermesh:quality": CustomEvent<{ maxKbps: number; qualities: Quality[] }>;
  /** When the main sound begins to stand in for the chosen commentary, and when it stops. */
  "layermesh:sound": CustomEvent<{ lacking: boolean }>;
  /** When `uploadLimit` changes, whoever changed it. */
  "layermesh:sharing": CustomEvent<{ limit: number | null }>;
}

/** One of the broadcast's sound tracks. Exactly one is enabled: enabling another is remembered, as the viewer's own choice is. */
export interface AudioTrack {
  readonly id: string;
  readonly kind: "main" | "alternative";
  readonly label: string;
  /** A BCP 47 tag, or "und". */
  readonly language: string;
  enabled: boolean;
}

/** As HTML's, with the events `change`, `addtrack` and `removetrack`. */
export interface AudioTrackList extends EventTarget, Iterable<AudioTrack> {
  readonly length: number;
  readonly [index: number]: AudioTrack;
  getTrackById(id: string): AudioTrack | null;
}

/** These are the `<video>`'s own. `textTracks` has the broadcast's subtitles and captions. */
export interface LayermeshPlayer extends Pick<HTMLVideoElement,
  | "buffered" | "currentTime" | "duration" | "muted" | "played" | "readyState" | "seekable" | "seeking" | "textTracks"
  | "videoHeight" | "videoWidth" | "volume" | "getVideoPlaybackQuality" | "requestPictureInPicture"> {}

/** `<layermesh-player>`, which importing this module defines. */
export class LayermeshPlayer extends HTMLElement {
  /** The channel's whole link, or its origin's bare address. Changing it leaves one channel for another. */
  src: string;
  /** The attribute `fallback-src`: ordinary HLS, to play while the mesh cannot be reached. It is not signed, and is never shared. */
  fallbackSrc: string;
  /** The whole link that it last joined, or "". */
  readonly currentSrc: string;
  /** Join at once. Otherwise nothing is fetched until `play()`, or the viewer's click. */
  autoplay: boolean;
  /** The site's answer, in place of the player's question: "on" for up to 25 Mbps, "off", or a limit in Mbps. A lower choice by the viewer still holds. */
  get sharing(): string;
  set sharing(answer: "ask" | "on" | "off" | number);
  /** What is shared now, in Mbps: 0 for nothing, Infinity for no limit, and null while nobody has answered, which also shares nothing. */
  readonly uploadLimit: number | null;
  /** The viewer's cap on quality, or Infinity for automatic. The base is fetched under any. Setting it is remembered, as the viewer's own choice is. */
  maxKbps: number;
  /** The broadcast's, lowest first, once it has played some. */
  readonly qualities: Quality[];
  /** The main sound and then the commentaries. It is empty unless the broadcast has any, and a relay or a CDN to serve them. */
  readonly audioTracks: AudioTrackList;

  readonly state: State;
  /** The word or two on the bar, such as "Live", "Paused" or "Off air". */
  readonly label: string;
  readonly paused: boolean;
  /** Seconds of video from the picture on the screen to the live one, without any time off air. Set it to rewind, by up to `rewindable`. */
  behind: number;
  /** How far behind it can be. Reading this has any relay or CDN asked, so it may be more a moment later. */
  readonly rewindable: number;
  /** What the broadcaster says is on, or null if it has no programme or the player has yet to join. */
  readonly programme: Programme | null;
  /** Whether that has ended. The event `ended` comes as it does, and the next match plays by itself. */
  readonly ended: boolean;
  /** The latest, or null until it has joined. */
  readonly stats: Stats | null;
  /** Why it has stopped, or cannot get through. */
  readonly error: Error | null;
  /** The broadcast's name, once it has joined. */
  readonly name: string;
  /** The broadcast's HLS address, once it has joined, or "" if the link names no relay. */
  readonly hls: string;
  /** The same, with a fresh token if the broadcast needs tickets. It rejects if the origin has not vouched for the address. */
  hlsAddress(): Promise<string>;
  /**
   * Gets a ticket for a viewer's key or, with no key, a token for a television. The viewer is shown the message of what it throws.
   * To refuse the viewer, throw an error named `NotAllowedError`. The dashboard takes any other for an outage.
   * Without this, the player posts the request, with cookies, to the attribute `ticket-url`, or else to the address in the link.
   */
  getTicket?: (request: { broadcast: string; key?: string }) => Promise<string> | string;

  /** Joins if need be, and resolves when the picture moves. It starts muted if the browser insists. */
  play(): Promise<void>;
  /** Holds the picture. Unless it shares, it leaves the mesh after 10 s. `play()` returns to live, unless this was a replay. */
  pause(): void;
  /** Is `play()`, but goes on from where the live picture was paused, as the player's own button does. */
  resume(): Promise<void>;
  /** Is `play()`, but also ends a replay. */
  goLive(): Promise<void>;
  /** Leaves the mesh, as removing the element does, and joins again if `autoplay` is set. */
  load(): void;
}

declare global {
  interface HTMLElementTagNameMap {
    "layermesh-player": LayermeshPlayer;
  }
  interface GlobalEventHandlersEventMap extends LayermeshEventMap {}
}
