// The segments that this tab was last handed, which are all that a viewer can rewind to without a relay or a CDN.

// It keeps so many seconds, unless that is more bytes than a phone can spare.
export const KEPT = 120;
const MOST_BYTES = 100e6;

/** @typedef {Pick<Handed, "seq" | "layers" | "base" | "top" | "vacant">} Older */

export class Recent {
  /** @type {Older[]} In order, with gaps where segments were skipped. */
  #segments = [];
  #bytes = 0;

  /**
   * @param {DueSegment} segment
   * @param {number} length of each, in seconds
   */
  add({ seq, layers, base, top, vacant }, length) {
    if (this.from(seq)) return;
    this.#segments.push({ seq, layers, base, top, vacant });
    this.#bytes += base.length + top.length;
    while (this.#bytes > MOST_BYTES || (this.#segments.length - 1) * length > KEPT) {
      const [oldest] = this.#segments.splice(0, 1);
      this.#bytes -= oldest.base.length + oldest.top.length;
    }
  }

  /**
   * from returns the first segment with a number or a later one.
   * @param {number} seq
   */
  from(seq) {
    return this.#segments.find((s) => s.seq >= seq);
  }

  /**
   * before returns the last segment with a lower number.
   * @param {number} seq
   */
  before(seq) {
    return this.#segments.findLast((s) => s.seq < seq);
  }

  clear() {
    [this.#segments, this.#bytes] = [[], 0];
  }
}
