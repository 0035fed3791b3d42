// Finds the video that a viewer has rewound to: in the tab's own memory, or at a relay or the CDN, by way of the peer, which checks it.
//
// A position is a segment's number, and how much of that segment has gone.

import { baseOf } from "./cmaf.js";
import { Recent } from "./recent.js";
import { now } from "./timers.js";

// The servers are asked how far back they go only while the viewer may want to know, and then every so many seconds.
const REACH_EVERY = 20, REACH_RETRY = 2;
// A layer is added after a segment that came in under QUICK of its length, and dropped after one that took over SLOW.
// With AMPLE segments in hand, one that was slow does no harm, so it counts for half.
const QUICK = 0.4, SLOW = 0.9, AMPLE = 3;
// A server, or a cache before it, may deny a segment for so many seconds after it has fallen due.
const SETTLING = 5;
// After the decoder has refused an upper layer, only the base is given for so many seconds.
const WARY = 120;

/**
 * ask resolves to what the peer finds, as types/internal.d.ts describes.
 * @template T
 * @param {(done: (result: T) => void) => () => void} start
 * @param {AbortSignal} [signal]
 * @returns {Promise<T>}
 */
export function ask(start, signal) {
  return new Promise((resolve) => {
    const over = new AbortController(), giveUp = start((result) => (over.abort(), resolve(result)));
    signal?.addEventListener("abort", () => giveUp(), { signal: over.signal });
  });
}

export class Past {
  length = 1; // of a segment, in seconds
  #peer; #mostKbps; #changed;
  #recent = new Recent();
  /** @type {{ seq: number, due: number, peer: Peer | null } | null} The last that is known to have fallen due, and who said so. */
  #newest = null;
  /** @type {Reach | null | undefined} It is null if the servers keep nothing, and undefined if they have yet to say. Nobody signs it. */
  #reach;
  /** @type {Map<number, number>} The number after the end of each match, by its id. An end moves until the match is sealed. */
  #starts = new Map();
  /** @type {Promise<void> | undefined} */
  #reaching;
  #nextReach = 0;
  #layers = 1; // to ask for
  #refused = -Infinity; // when the decoder last refused an upper layer

  /**
   * @param {() => Peer | null} peer
   * @param {() => number} mostKbps that the viewer wants, or 0 for no cap
   * @param {() => void} changed is called when the servers have said how far back they go
   */
  constructor(peer, mostKbps, changed) {
    this.#peer = peer;
    this.#mostKbps = mostKbps;
    this.#changed = changed;
  }

  /** The position of the live picture. While the player is away from the broadcast, it is reckoned by the clock. */
  get live() {
    const most = this.#inTouch() ? 1 : Infinity;
    if (!this.#newest) return this.#reach ? this.#reach.last + 1 : 0;
    return this.#newest.seq + Math.min((now() - this.#newest.due) / this.length, most);
  }

  /**
   * earliest returns the first position that is known to be within reach, in the match of another.
   * @param {number} position
   */
  earliest(position) {
    const kept = Math.min(this.#reach?.first ?? Infinity, this.#recent.from(0)?.seq ?? Infinity, this.live);
    return Math.max(kept, ...[...this.#starts.values()].filter((first) => first <= Math.min(position, this.#newest?.seq ?? 0)));
  }

  /** Whether no server keeps any video, so that what this tab does not fetch is lost to it. */
  get alone() {
    return this.#reach === null;
  }

  /**
   * gapAt returns the stretch around a position that is known to be out of reach, if there is video before it.
   * @param {number} position
   */
  gapAt(position) {
    const seq = Math.floor(position), before = this.#recent.before(seq);
    const end = Math.min(this.#recent.from(seq)?.seq ?? this.live, this.#reach?.first ?? Infinity);
    return before && end > seq && this.#reach !== undefined ? { start: before.seq + 1, end } : undefined;
  }

  // inTouch reports whether it knows which segment fell due last.
  #inTouch() {
    const peer = this.#peer(), seq = peer?.aired();
    if (seq && (seq !== this.#newest?.seq || peer !== this.#newest.peer)) this.#newest = { seq, due: now() - this.length, peer };
    return Boolean(this.#newest && ((peer && peer === this.#newest.peer) || now() < this.#newest.due + this.length));
  }

  /**
   * add takes a live segment, or a skip.
   * @param {DueSegment} segment
   * @param {Tracks | undefined} tracks
   */
  add(segment, tracks) {
    const peer = this.#peer();
    this.#newest = { seq: segment.seq, due: tracks ? segment.due : now(), peer };
    for (const { id, last } of peer?.showing()?.matches ?? []) this.#starts.set(id, last + 1);
    if (!tracks) return;
    this.length = tracks.video.samples.reduce((sum, { start, end }) => sum + end - start, 0) || this.length;
    this.#recent.add(segment, this.length);
  }

  /**
   * keyOf returns the number from which a replay should be decoded, to show a segment as it was shown live.
   * @param {number} seq
   */
  keyOf(seq) {
    return this.#recent.keyOf(seq);
  }

  refuseUpperLayers() {
    this.#refused = now();
  }

  /** look resolves once the servers have lately been asked how far back they go. */
  look() {
    const peer = this.#peer();
    if (!peer || now() < this.#nextReach) return this.#reaching;
    this.#nextReach = now() + REACH_EVERY;
    return (this.#reaching = ask(peer.recall.reach).then((reach) => {
      if (!reach) this.#nextReach = now() + REACH_RETRY;
      this.#reach = reach || (reach === null ? null : this.#reach || undefined);
      if (reach && !this.#newest) this.length = reach.length;
      this.#changed();
    }));
  }

  /**
   * from resolves to the first number, from one on, that may be had, or to undefined if that cannot be told yet.
   * @param {number} seq
   */
  async from(seq) {
    if (this.#recent.from(seq)?.seq === seq || this.#isAhead(seq)) return seq;
    const looking = this.look();
    if (!this.#reach) await looking;
    if (this.#reach === undefined || !this.#peer()) return undefined;
    const own = this.#recent.from(seq)?.seq ?? (this.#inTouch() && this.#newest ? this.#newest.seq + 1 : Infinity);
    const first = Math.max(Math.min(this.#reach?.first ?? Infinity, own), seq);
    return first < Infinity ? first : undefined;
  }

  /** @param {number} seq */
  #isAhead(seq) {
    return this.#inTouch() && seq > (this.#newest?.seq ?? 0);
  }

  // isSettled reports whether a segment fell due so long ago that the servers would have it.
  /** @param {number} seq */
  #isSettled(seq) {
    const newest = this.#newest;
    return newest && this.#inTouch() ? (newest.seq - seq) * this.length + now() - newest.due > SETTLING : seq < (this.#reach?.last ?? 0);
  }

  /**
   * find resolves to what the peer would give, or to "ahead" for a segment that is not yet due.
   * @param {number} seq
   * @param {number} inHand seconds
   * @param {AbortSignal} signal
   * @param {Pick<Layers, "seq" | "rendition">} [last] what the decoder has had
   * @returns {Promise<import("./recent.js").Older | "ahead" | null | false | undefined>}
   */
  async find(seq, inHand, signal, last) {
    const own = this.#recent.from(seq), peer = this.#peer();
    const wary = now() < this.#refused + WARY;
    if (own?.seq === seq) return (this.#layers = own.layers), wary ? baseOf(own) : own;
    if (this.#isAhead(seq)) return "ahead";
    if (!peer || signal.aborted) return undefined;

    const began = now(), layers = wary ? 1 : this.#layers, settled = this.#isSettled(seq);
    /** @type {Recalled | null | false | undefined} */
    const found = await ask((done) => peer.recall.segment(done, seq, layers, this.#mostKbps(), last?.seq ?? 0, last?.rendition ?? 0), signal);
    const took = (now() - began) / this.length / (inHand > AMPLE * this.length ? 2 : 1);
    const held = found ? found.held : 0;
    if (found) this.#layers = Math.max(took < QUICK ? held + 1 : took > SLOW ? Math.ceil(held / Math.max(took, 1)) - 1 : held, 1);
    else if (found === undefined && !signal.aborted) this.#layers = 1;
    return found === null && !settled ? undefined : found;
  }
}
