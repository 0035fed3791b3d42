// Sending costs a browser a lot of CPU, and the viewer's own picture comes first. So a tab that cannot show what it has shares less for a while.

import { now } from "./timers.js";

// Rates are in bytes a second. The cap begins at half of MOST, or of the viewer's limit, and never falls below LEAST, which costs little.
const MOST = 25 * 125_000, LEAST = 3 * 125_000;
// Times are in seconds. The cap is halved at most every SETTLING, since children take that long to leave, and doubled after each CALM.
const SETTLING = 5, CALM = 120;

export class Strain {
  #cap = Infinity;
  #changed = -Infinity;

  /**
   * allows returns the upload that is left of the viewer's limit. Both are as the peer takes them, where 0 is no limit.
   * @param {number} limit
   */
  allows(limit) {
    return (limit || Infinity) > this.#cap ? this.#cap : limit;
  }

  /**
   * note takes what became of a segment, and reports whether the cap has been reviewed.
   * @param {{ reason: string }} outcome
   * @param {number} limit
   */
  note({ reason }, limit) {
    const late = reason === "late", since = now() - this.#changed;
    if (late ? since < SETTLING || limit < 0 : since < CALM || this.#cap === Infinity) return false;
    if (late) this.#cap = Math.max(Math.min(this.#cap, limit || MOST, MOST) / 2, LEAST);
    else this.#cap = this.#cap < MOST ? 2 * this.#cap : Infinity;
    this.#changed = now();
    return true;
  }
}
