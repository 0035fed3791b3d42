// Decides whether the <video> shows the live picture or a replay. It leaves live only when it is told to.
//
// The peer goes on with the live segments meanwhile, and the screen reports each as unwatched.

import { Past } from "./past.js";
import { Replay } from "./replay.js";
import { now } from "./timers.js";

// Any nearer to live than so many seconds, and a replay would keep waiting for segments.
const NEAREST = 1.5;
// A step back over a gap ends between so many seconds before it.
const LEAST_BEYOND = 5, MOST_BEYOND = 10;

/**
 * @typedef {object} Owner What it needs of the element.
 * @property {() => Peer | null} peer
 * @property {() => number} mostKbps
 * @property {import("./commentary.js").Commentary} commentary
 * @property {() => void} changed
 * @property {(segment: Replayed) => void} shown
 * @property {(seconds: number) => void} [lost] A replay has left out so much, which no server has.
 */

export class Rewind {
  past;
  #screen; #owner;
  /** @type {Replay | null} */
  #replay = null;
  /** @type {{ position: number, at: number } | null} Where and when the live picture was paused. */
  #paused = null;
  #orders = 0; // so far, of which only the last is carried out

  /**
   * @param {import("./screen.js").Screen} screen
   * @param {Owner} owner
   */
  constructor(screen, owner) {
    this.#screen = screen;
    this.#owner = owner;
    this.past = new Past(owner.peer, owner.mostKbps, owner.changed);
    const { video } = screen;
    video.addEventListener("pause", () => {
      if (this.#replay && !video.error) screen.autoplay = !video.paused;
      else if (video.paused && screen.position) this.#paused ??= { position: screen.position, at: now() };
    });
    video.addEventListener("play", () => {
      this.#paused = null;
      if (this.#replay) screen.autoplay = !video.paused;
    });
  }

  get replaying() {
    return Boolean(this.#replay);
  }

  /** The number of the segment on the screen, or 0 if that is live. */
  get seq() {
    return this.#replay?.seq ?? Math.floor(this.#paused?.position ?? 0);
  }

  get #position() {
    return this.#replay?.position ?? this.#paused?.position;
  }

  get #earliest() {
    return this.past.earliest(this.seq || this.past.live);
  }

  /** In seconds. */
  get behind() {
    const position = this.#position;
    return position ? Math.max(this.past.live - position, 0) * this.past.length : 0;
  }

  /** How many seconds behind it can be. */
  get furthest() {
    return Math.max(this.past.live - this.#earliest, 0) * this.past.length;
  }

  /**
   * add takes a live segment, or a skip. A tab that has never been in front has played nothing, and so keeps nothing.
   * @param {DueSegment} segment
   * @param {Tracks | undefined} tracks
   */
  add(segment, tracks) {
    this.past.add(segment, document.hidden && !this.#screen.video.readyState ? undefined : tracks);
  }

  /** @param {number} behind seconds */
  async seek(behind) {
    const { past } = this, order = ++this.#orders;
    if (behind > this.furthest) await past.look();
    if (order !== this.#orders) return;
    behind = Math.min(behind, this.furthest);
    if (behind < NEAREST || Number.isNaN(behind)) return this.goLive();
    const position = past.live - behind / past.length;
    this.#replayFrom(Math.max(behind > this.behind ? this.#beyondGap(position) : position, this.#earliest));
  }

  /**
   * beyondGap returns where a step back to a position ends. A replay from within a gap would begin at its end, where the viewer has just been.
   * @param {number} position
   */
  #beyondGap(position) {
    const { length } = this.past, gap = this.past.gapAt(position), within = gap ? (gap.end - position) * length : 0;
    return gap && within >= NEAREST ? gap.start - Math.min(Math.max(within, LEAST_BEYOND), MOST_BEYOND) / length : position;
  }

  /** resume readies the video to go on from where the live picture was paused, unless that was only for a moment. */
  resume() {
    if (this.#paused && now() - this.#paused.at >= NEAREST) this.#replayFrom(this.#paused.position);
  }

  goLive() {
    this.#orders++;
    this.#paused = null;
    if (!this.#replay) return;
    this.#replay.stop();
    this.#replay = null;
    this.#screen.lend(false);
    this.#owner.changed();
  }

  /** clear forgets the broadcast. The screen must be cleared too. */
  clear() {
    this.#replay?.stop();
    const { peer, mostKbps, changed } = this.#owner;
    [this.#replay, this.#paused, this.#orders, this.past] = [null, null, this.#orders + 1, new Past(peer, mostKbps, changed)];
  }

  /**
   * describe returns what the viewer is told, given what one at the live picture would be.
   * @template {Description & { obstacle?: string }} T
   * @param {T} said
   * @returns {T}
   */
  describe(said) {
    if (!this.#replay || (this.#replay.stalled && said.obstacle)) return said;
    const [heading, advice] = this.#replay.stalled ? ["The earlier video is not reaching you", "It will go on as soon as it can, or you can go back to live."] : ["", ""];
    return { ...said, obstacle: "", state: "replay", reason: heading && "stalled", label: this.#screen.autoplay ? "Behind live" : "Paused", heading, advice };
  }

  /** @param {number} position */
  #replayFrom(position) {
    const { video, captions, autoplay } = this.#screen, { changed, shown, lost, commentary } = this.#owner;
    this.#replay?.stop();
    this.#screen.lend(true);
    this.#paused = null;
    this.#replay = new Replay(video, this.past, captions, position, {
      changed, commentary,
      shown: (segment) => (shown(segment), segment.lost && lost?.(segment.lost)),
      ended: (seconds) => (this.goLive(), seconds && lost?.(seconds)),
      failed: (next) => this.#replayFrom(next),
    });
    if (autoplay) this.#screen.start();
    changed();
  }
}
