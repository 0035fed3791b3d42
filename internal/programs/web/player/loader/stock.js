// How much video the player has in hand, and so how long it can wait for the mesh, and whether it can afford the mesh at all.

import { Backoff, time } from "./backoff.js";

// Times are in ms. RESERVE of the player's buffer is never spent on waiting. It backs off, up to MOST_RESERVE, with each stall within BLAME of a wait.
// The CDN is asked as each wait begins. The reserve and the last file then come to LEAST_IN_HAND, which outlasts a CDN that stands still for 2.5 s.
const RESERVE = 1000, MOST_RESERVE = 16_000, BLAME = 2000, LEAST_IN_HAND = 3000;
// On a busy computer it outlasts so many of the page's pauses, since a file must get through several steps. One of over MOST_RESERVE is sleep.
const PAUSES = 2;
// A wait takes at most this share of the player's own timeout.
const OF_PATIENCE = 0.6;
// Nothing is fetched for the mesh until the player is playing, with COMFORTABLE in hand.
export const COMFORTABLE = 2000;
// On a busy computer the peer takes seconds to start, which a player that is still filling its buffer cannot spare.
// It has caught up once it has PLENTY, or has OF_MOST of the most that it has had, and that has not grown by STEP for STEADY.
const PLENTY = 6000, OF_MOST = 0.6, STEP = 500, STEADY = 3000;
// That most is forgotten after NEVER. One that has been given as much video without catching up is too close to live.
const NEVER = 20_000;
// Until the list has come, a file is taken to last so long.
const USUAL = 2000;
// One that asks for so many files in a row with less than the reserve is losing ground. So is one that has each time lost
// half a file, and at least STEP, beyond what it waited for the mesh.
const LOSING = 2;

/** @param {HTMLMediaElement} video */
export function inHand({ buffered, currentTime }) {
  // Players jump small gaps.
  const GAP = 0.1;
  let end = currentTime;
  for (let i = 0; i < buffered.length; i++) if (buffered.start(i) <= end + GAP) end = Math.max(end, buffered.end(i));
  return 1000 * (end - currentTime);
}

export class Stock {
  segment = 0; // the length of a file, once that is known
  #reserve = new Backoff(RESERVE, MOST_RESERVE);
  #waiting = 0; #waitedUntil = -Infinity;
  #latest = 0; #most = 0; #rose = 0; // what it had at its latest request, the most that it has had, and when that last grew
  #lacked = 0; #short = 0;
  #waited = 0; // since its latest request

  get #kept() {
    return Math.max(this.#reserve.ms, this.segment && LEAST_IN_HAND - this.segment);
  }

  /**
   * spare returns for how long the player can do without a file, and keep its reserve.
   * @param {Errand} errand
   */
  spare({ video, start = 0 }) {
    const has = video ? inHand(video) : 0;
    if (!video || !has) return -this.#kept;
    // Shaka asks for a file while the one before is still on its way.
    const needed = Math.min(Math.max(has, 1000 * (start - video.currentTime)), has + this.segment);
    return (has <= this.#kept && this.#waiting ? has : needed / Math.max(video.playbackRate, 1)) - this.#kept;
  }

  /**
   * note takes each of the player's requests.
   * @param {Errand} errand
   */
  note(errand) {
    const { video } = errand;
    if (!video?.played.length) return;
    const has = inHand(video), slipping = this.#latest - this.#waited - has > Math.max(this.segment / 2, STEP);
    this.#short = (slipping || this.spare(errand) < 0) && !this.#waiting ? this.#short + 1 : 0;
    this.#latest = has;
    this.#waited = 0;
    if (this.#latest > this.#most + STEP) [this.#most, this.#rose] = [this.#latest, time()];
    else if (time() - this.#rose > NEVER) [this.#most, this.#rose] = [this.#latest, time() - STEADY];
  }

  // A player that is refused its files has little in hand too, but not for being close to live.
  received() {
    this.#lacked = this.ready ? 0 : this.#lacked + Math.min(this.segment || USUAL, NEVER / 4);
  }

  get ready() {
    return this.#latest >= Math.max(COMFORTABLE, this.#kept + STEP) &&
      (this.#latest >= PLENTY || (this.#latest >= OF_MOST * this.#most && time() - this.#rose >= STEADY));
  }

  get losing() { return this.#short >= LOSING; }
  get neverReady() { return this.#lacked > NEVER + PLENTY; }

  /**
   * left returns for how long a request may yet wait.
   * @param {Errand} errand
   */
  left(errand) {
    return Math.min(this.spare(errand), errand.began + OF_PATIENCE * (errand.patience ?? Infinity) - time());
  }

  /**
   * @template T
   * @param {() => Promise<T>} wait
   */
  async spend(wait) {
    const began = time();
    this.#waiting++;
    try {
      return await wait();
    } finally {
      this.#waiting--;
      this.#waitedUntil = time();
      this.#waited += time() - began;
    }
  }

  // After a seek, the player may have another buffer than it had.
  moved() {
    this.#most = this.#lacked = 0;
  }

  /** @param {number} ms for which the page has stood still */
  paused(ms) {
    if (ms < MOST_RESERVE) this.#reserve.raise(RESERVE + PAUSES * ms);
  }

  // One that has stood still may do so again, just as the rest of a file is asked for.
  /** @param {number} ms */
  cdnWasLate(ms) {
    this.#reserve.raise(RESERVE + ms);
  }

  // stalled reports whether waiting for the mesh may have been the cause.
  stalled() {
    const blamed = this.#waiting > 0 || time() - this.#waitedUntil < BLAME;
    if (blamed) this.#reserve.fail();
    return blamed;
  }
}
