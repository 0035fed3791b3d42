/** What the mesh is doing for the player. In every state but `carrying`, the player loads from its CDN as it would with no mesh. */
export type State =
  /** The player is filling its buffer, or is refused its files, or its files are not those of the link's stream. */
  | "idle"
  /** The origin has not answered, or carries no stream as it is. It is asked again. */
  | "no_list"
  /** `rollout_percent` leaves this viewer out. */
  | "left_out"
  /** It is joining the swarm of the player's rendition, or that has nothing to give. */
  | "joining"
  | "carrying"
  /** It has left, since the player is paused or too far behind live. It tries again. */
  | "resting"
  /** The viewer's line has no room to spare for the mesh. */
  | "narrow"
  /** The player has too little in its buffer to wait for the mesh. */
  | "short_buffer"
  /** The player asks for low-latency parts, which are not shared. */
  | "low_latency"
  /** The CDN gives this viewer other bytes than the origin signed. If they have the same length, it stays out from then on. */
  | "differs"
  /** The CDN ignores or refuses range requests. It tries again. */
  | "no_ranges"
  /** The CDN gives no ETag that this page may read. */
  | "no_etag"
  | "no_ticket"
  /** The upload limit is too low to ask for the video. */
  | "low_limit"
  /** These three are final, and the console gives the cause. */
  | "bad_link" | "unsupported" | "failed"
  | "destroyed";

/** Counts are from when the Mesh was made. Sound that is in files of its own is left out, and so is all that came before the list of tracks. */
export interface Stats {
  state: State;
  /** The rendition whose swarm it is in, or "". */
  track: string;
  /** Bytes of the files that the player was given, and of those, the bytes that came by the mesh. */
  played: number;
  fromMesh: number;
  /** Bytes that the CDN sent for those files, in so many requests. */
  fromCdn: number;
  requests: number;
  /** Bytes of video that the mesh brought, used or not, from each kind of parent. */
  fromPeers: number;
  fromOrigin: number;
  /** Bytes of video sent to other viewers, and all bytes sent. */
  served: number;
  sent: number;
  /** Neighbours that it receives from, and sends to. */
  parents: number;
  children: number;
}

/** "ask" puts the question to the viewer. "on" is up to 25 Mbps, and a number is a limit in Mbps. The viewer's own lower choice still holds. */
export type Sharing = "ask" | "on" | "off" | number;

export interface Options {
  /** The link that the origin printed, or the origin's address. */
  link: string;
  /** The site's answer about sharing. The default is "ask". */
  sharing?: Sharing;
  /** Where to put the bar that asks, and that lets the viewer stop. It goes after the player unless this is set. With null there is none. */
  bar?: Element | null;
  /** Where to POST for a ticket, in place of the link's address. */
  ticketUrl?: string;
  /** Gets a ticket in place of that POST. To refuse the viewer, throw an error named `NotAllowedError`: any other counts as an outage. */
  getTicket?(request: { broadcast: string; key?: string }): string | Promise<string>;
}

/** Carries one player's video between viewers. It fires `state` when that changes, and `sharing` when `uploadLimit` does. */
export class Mesh extends EventTarget {
  constructor(options: Options);
  /** Takes an instance of hls.js 1.4 or later. An earlier player of any kind plays on untouched, in the state `unsupported`. */
  attachHls(hls: object): void;
  /**
   * Takes a Shaka Player of 5.0 or later, and the library if that is not the global `shaka`.
   * If the site has registered a networking plugin of its own for HTTP, that must be given too.
   */
  attachShaka(player: object, shaka?: object, plugin?: (...request: never[]) => unknown): void;
  /** Takes a player of video.js 8.10 or later. */
  attachVideojs(player: object): void;
  readonly state: State;
  sharing: Sharing;
  /** Mbps that may be sent: 0 for nothing, Infinity for no limit, and null while the viewer has not answered. */
  readonly uploadLimit: number | null;
  stats(): Stats;
  /** Leaves the mesh for good. The player plays on from its CDN. Destroying the player does this too. */
  destroy(): void;
}
