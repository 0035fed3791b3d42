// A time that doubles with each failure, and halves again while there are none. Every penalty of the loader's is one.

import { now } from "../timers.js";

// It halves in HALF_LIFE ms, and falls to SUCCESS of itself with each success.
const HALF_LIFE = 30_000, SUCCESS = 0.8;

export const time = () => 1000 * now();

export class Backoff {
  #least; #most;
  #peak = 0; #until = -Infinity;

  /**
   * @param {number} least in ms
   * @param {number} most
   */
  constructor(least, most) {
    this.#least = least;
    this.#most = most;
  }

  // It does not fall while it is being served, since nothing could have failed then.
  get ms() {
    const calm = Math.max(time() - this.#until, 0);
    return Math.max(this.#peak / 2 ** (calm / HALF_LIFE), this.#least);
  }

  get serving() {
    return time() < this.#until;
  }

  // fail begins a wait. Its length is drawn, so that viewers who failed together do not return together.
  fail() {
    const { ms } = this;
    this.#peak = Math.min(2 * ms, this.#most);
    this.#until = time() + ms * (1 + Math.random() / 2);
  }

  // excuse ends a wait, if it is the first of late.
  excuse() {
    if (this.#peak <= 2 * this.#least) this.#until = Math.min(this.#until, time());
  }

  succeed() {
    this.#peak *= SUCCESS;
  }

  /** @param {number} ms that it is to be at least, for now */
  raise(ms) {
    if (ms <= this.ms) return;
    this.#peak = Math.min(ms, this.#most);
    this.#until = time();
  }

  forgive() {
    this.#peak = 0;
    this.#until = -Infinity;
  }
}
