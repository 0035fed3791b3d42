// The segments that this tab was last handed, which are all that a viewer can rewind to without a relay or a CDN.

// It keeps so many seconds, unless that is more bytes than a phone can spare.
export const KEPT = 120;
const MOST_BYTES = 100e6;

/** @typedef {Layers & Pick<Handed, "vacant">} Older */

/** @param {Older} segment */
const bytesOf = ({ base, top, added }) => base.length + top.length + (added?.length ?? 0);

export class Recent {
  /** @type {Older[]} In order, with gaps where segments were skipped. */
  #segments = [];
  #bytes = 0;

  /**
   * @param {DueSegment} segment
   * @param {number} length of each, in seconds
   */
  add({ seq, layers, base, top, added, rendition, continues, vacant, sound, voice }, length) {
    if (this.from(seq)) return;
    const kept = { seq, layers, base, top, added, rendition, continues, vacant, sound, voice };
    this.#segments.push(kept);
    this.#bytes += bytesOf(kept);
    while (this.#bytes > MOST_BYTES || (this.#segments.length - 1) * length > KEPT) {
      const [oldest] = this.#segments.splice(0, 1);
      this.#bytes -= bytesOf(oldest);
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

  /**
   * keyOf returns the number of the segment with the key frame that another needs, as far back as they are kept.
   * @param {number} seq
   */
  keyOf(seq) {
    while (this.from(seq)?.continues && this.from(seq)?.seq === seq && this.before(seq)?.seq === seq - 1) seq--;
    return seq;
  }

  clear() {
    [this.#segments, this.#bytes] = [[], 0];
  }
}
