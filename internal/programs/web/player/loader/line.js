// How long a file would have taken from the CDN. The player is told that, so that it chooses the quality that it would with no mesh.

// A range of under this share of a file is mostly a round trip, and any pause of the page's would pass for a slow line.
const TELLING = 0.25;
// A connection that has been idle takes about so many round trips to reach its speed.
const SLOW_START = 4;
// The middle one of so many samples is used, since it may be repeated for many files.
const KEPT = 3;

export class Line {
  /** @type {number[]} Bytes a ms, after the first. */
  #rates = [];
  wait = Infinity; // the least that a first byte has taken

  // rate is 0 until there has been a sample.
  get rate() {
    return [...this.#rates].sort((a, b) => a - b)[this.#rates.length >> 1] ?? 0;
  }

  /**
   * judge says whether a request was so slow that the line may have been full, and yet brought less than a rate.
   * If its body then came at that rate, or is too short to tell, the CDN may only have been late. Otherwise the line has fallen, and that is all it knows.
   * @param {Got & { beside: number }} got with what the mesh brought meanwhile
   * @param {number} slow in ms
   * @param {number} rate
   * @param {number} size of the whole file
   */
  judge({ bytes: { length }, beside, wait, ms }, slow, rate, size = length) {
    const took = wait + ms - Math.min(this.wait, wait);
    if (took <= slow || length + beside >= rate * took) return "sound";
    if (length >= rate * ms || length < TELLING * size) return "late";
    this.#rates = [(length + beside) / took];
    return "fallen";
  }

  /**
   * measure takes in a request for some of a file's bytes, and returns the ms that all would have taken after the first.
   * @param {number} size
   * @param {number} bytes
   * @param {Timing} timing
   * @param {number} beside what the mesh brought meanwhile. That can excuse a slow answer, but a quick mesh is no sign of a quick CDN.
   */
  measure(size, bytes, { wait, ms }, beside = 0) {
    const usual = size / this.rate, scale = size / bytes;
    this.wait = Math.min(this.wait, wait);
    if (bytes >= TELLING * size && bytes > 0) {
      const excused = Math.max(ms * (bytes / (bytes + beside)), Math.min(ms, bytes / this.rate)); // which is ms, if there is no rate
      const [least, most] = bytes >= size ? [excused, excused] : [Math.max(excused, (excused - SLOW_START * wait) * scale), (excused + wait) * scale];
      const whole = Math.max(Math.min(Math.max(usual, least), most), 1);
      this.#rates = [...this.#rates, size / whole].slice(-KEPT);
      return whole;
    }
    return Math.max(this.rate ? usual : ms * scale, 1);
  }
}
