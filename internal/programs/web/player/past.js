// Finds the video that a viewer has rewound to: in the tab's own memory, or at a relay or the CDN, by way of the peer, which checks it.
//
// A position is a segment's number, and how much of that segment has gone.

import { Recent } from "./recent.js";
import { now, sleep } from "./timers.js";

// The servers are asked how far back they go only while the viewer may want to know, and then every so many seconds.
const REACH_EVERY = 20, REACH_RETRY = 2;
// A layer is added after a segment that came in under QUICK of its length, and dropped after one that took over SLOW.
// With AMPLE segments in hand, one that was slow does no harm, so it counts for half.
const QUICK = 0.4, SLOW = 0.9, AMPLE = 3;
// A commentary is waited for until all but AMPLE segments of what is in hand have gone, or for this part of a segment if that is longer.
const SOUND_WAIT = 0.5;

/**
 * ask resolves to what the peer finds, or null if there is no such thing, or undefined if it cannot be had now.
 * @template T
 * @param {(done: (result: T | null | undefined) => void) => () => void} start
 * @param {AbortSignal} [signal]
 * @returns {Promise<T | null | undefined>}
 */
function ask(start, signal) {
  return new Promise((resolve) => {
    const over = new AbortController(), giveUp = start((result) => (over.abort(), resolve(result)));
    signal?.addEventListener("abort", () => giveUp(), { signal: over.signal });
  });
}

export class Past {
  length = 1; // of a segment, in seconds
  #peer; #mostLayers; #commentary; #changed;
  #recent = new Recent();
  /** @type {{ seq: number, due: number } | null} The last that was played live, or skipped. */
  #newest = null;
  /** @type {Reach | null} */
  #reach = null;
  /** @type {Promise<void> | undefined} */
  #reaching;
  #nextReach = 0;
  #layers = 1; // to ask for

  /**
   * @param {() => Peer | null} peer
   * @param {() => number} mostLayers that the viewer wants
   * @param {() => string} commentary that the viewer wants, or ""
   * @param {() => void} changed is called when the servers have said how far back they go
   */
  constructor(peer, mostLayers, commentary, changed) {
    this.#peer = peer;
    this.#mostLayers = mostLayers;
    this.#commentary = commentary;
    this.#changed = changed;
  }

  /** The position of the live picture. */
  get live() {
    if (!this.#newest) return this.#reach ? this.#reach.last + 1 : 0;
    return Math.max(this.#newest.seq + Math.min((now() - this.#newest.due) / this.length, 1), this.#reach?.last ?? 0);
  }

  /** The earliest that is known to be within reach. */
  get earliest() {
    return this.#reach?.first ?? Math.min(this.#recent.from(0)?.seq ?? Infinity, this.live);
  }

  /**
   * add takes a live segment, or a skip.
   * @param {DueSegment} segment
   * @param {Tracks | undefined} tracks
   */
  add(segment, tracks) {
    this.#newest = { seq: segment.seq, due: tracks ? segment.due : now() };
    if (!tracks) return;
    this.length = tracks.video.samples.reduce((sum, { start, end }) => sum + end - start, 0) || this.length;
    this.#recent.add(segment, this.length);
  }

  /** look resolves once the servers have lately been asked how far back they go. */
  look() {
    const peer = this.#peer();
    if (!peer || now() < this.#nextReach) return this.#reaching;
    this.#nextReach = now() + REACH_EVERY;
    return (this.#reaching = ask(peer.recall.reach).then((reach) => {
      if (!reach) this.#nextReach = now() + REACH_RETRY;
      if (reach !== undefined) this.#reach = reach;
      if (reach && !this.#newest) this.length = reach.length;
      this.#changed();
    }));
  }

  /**
   * findDubbed is find, with the viewer's commentary if that comes in time.
   * @param {number} seq
   * @param {number} inHand seconds
   * @param {AbortSignal} signal
   */
  async findDubbed(seq, inHand, signal) {
    const choice = this.#commentary(), peer = this.#peer(), own = this.#recent.from(seq), late = new AbortController();
    const kept = own?.seq === seq && own.choice === choice ? own.sound : undefined;
    const asked = choice && !kept && peer && seq <= this.live ? ask((/** @type {(sound?: Bytes | null) => void} */ done) => peer.recall.sound(done, seq, choice), late.signal) : undefined;
    const patience = asked && sleep(1000 * Math.max(inHand - AMPLE * this.length, SOUND_WAIT * this.length)).then(() => undefined);
    const found = await this.#find(seq, inHand, signal);
    const dubbed = typeof found === "object" ? { ...found, sound: kept ?? (await Promise.race([asked, patience])) ?? undefined } : found;
    late.abort();
    return dubbed;
  }

  /**
   * find resolves to a segment, or a later number to try, or "ahead" if that one is not yet due, or undefined if it cannot be had now.
   * @param {number} seq
   * @param {number} inHand seconds
   * @param {AbortSignal} signal
   */
  async #find(seq, inHand, signal) {
    const own = this.#recent.from(seq), peer = this.#peer();
    if (own?.seq === seq) return (this.#layers = own.layers), own;
    if (!peer) return undefined;
    const looking = this.look();
    if (!this.#reach || seq > this.#reach.last) await looking;
    if (seq > Math.max(this.#newest?.seq ?? 0, this.#reach?.last ?? 0)) return "ahead";
    if (!this.#reach) return own?.seq ?? seq + 1;
    if (seq < this.#reach.first) return Math.min(this.#reach.first, own?.seq ?? Infinity);

    const began = now(), layers = Math.min(this.#layers, this.#mostLayers());
    /** @type {Handed | null | undefined} */
    const found = await ask((done) => peer.recall.segment(done, seq, layers), signal);
    const took = (now() - began) / this.length / (inHand > AMPLE * this.length ? 2 : 1);
    if (found) this.#layers = Math.max(took < QUICK ? found.layers + 1 : took > SLOW ? Math.ceil(found.layers / Math.max(took, 1)) - 1 : found.layers, 1);
    else if (found === undefined && !signal.aborted) this.#layers = 1;
    return found === null ? seq + 1 : found;
  }
}
