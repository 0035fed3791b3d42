// How much video the player has in hand, and so how long it can wait for the mesh, and whether it can afford the mesh at all.

import { now } from "../timers.js";

// Times are in ms. RESERVE of the player's buffer is never spent on waiting. It doubles with each stall that comes within BLAME of a wait.
// The CDN is asked as each wait begins. The reserve and the last file then come to LEAST_IN_HAND, which outlasts a CDN that stands still for 2.5 s.
const RESERVE = 1000, BLAME = 2000, LEAST_IN_HAND = 3000;
// A wait takes at most this share of the player's own timeout.
const OF_PATIENCE = 0.6;
// Nothing is fetched for the mesh until the player is playing, with COMFORTABLE in hand.
export const COMFORTABLE = 2000;
// On a busy computer the peer takes seconds to start, which a player that is still filling its buffer cannot spare.
// It has caught up once it has PLENTY, or has OF_MOST of the most that it has had, and that has not grown by STEP for STEADY.
const PLENTY = 6000, OF_MOST = 0.6, STEP = 500, STEADY = 3000;
// One that has been playing for NEVER without that is too close to live.
const NEVER = 20_000;
// One that asks for so many files in a row with less than the reserve is losing ground.
const LOSING = 2;

const time = () => 1000 * now();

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
  #reserve = RESERVE; #waiting = 0; #waitedUntil = -Infinity;
  #latest = 0; #most = 0; #rose = 0; // what it had at its latest request, the most that it has had, and when that last grew
  #lackingSince = Infinity; #short = 0;

  get #kept() {
    return Math.max(this.#reserve, this.segment && LEAST_IN_HAND - this.segment);
  }

  /**
   * spare returns for how long the player can do without a file, and keep its reserve.
   * @param {Errand} errand
   */
  #spare({ video, start = 0 }) {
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
    this.#short = this.#spare(errand) < 0 && !this.#waiting ? this.#short + 1 : 0;
    this.#latest = inHand(video);
    if (this.#latest > this.#most + STEP) [this.#most, this.#rose] = [this.#latest, time()];
    this.#lackingSince = this.ready ? Infinity : Math.min(this.#lackingSince, time());
  }

  get ready() {
    return this.#latest >= Math.max(COMFORTABLE, this.#kept + STEP) &&
      (this.#latest >= PLENTY || (this.#latest >= OF_MOST * this.#most && time() - this.#rose >= STEADY));
  }

  get losing() { return this.#short >= LOSING; }
  get neverReady() { return time() - this.#lackingSince > NEVER; }

  /**
   * spend runs a wait, which it gives a way to learn how long is left.
   * @template T
   * @param {Errand} errand
   * @param {(left: () => number) => Promise<T>} wait
   */
  spend(errand, wait) {
    const latest = time() + OF_PATIENCE * (errand.patience ?? Infinity);
    this.#waiting++;
    return wait(() => Math.min(this.#spare(errand), latest - time())).finally(() => ([this.#waiting, this.#waitedUntil] = [this.#waiting - 1, time()]));
  }

  // After a seek, the player may have another buffer than it had.
  moved() {
    [this.#most, this.#lackingSince] = [0, Infinity];
  }

  // stalled reports whether waiting for the mesh may have been the cause.
  stalled() {
    const blamed = this.#waiting > 0 || time() - this.#waitedUntil < BLAME;
    if (blamed) this.#reserve *= 2;
    return blamed;
  }
}
