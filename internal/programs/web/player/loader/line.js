// How long a file would have taken from the CDN. The player is told that, so that it chooses the quality that it would with no mesh.

// A range of under this share of a file is mostly a round trip, and any pause of the page's would pass for a slow line.
const TELLING = 0.25;
// A connection that has been idle takes about so many round trips to reach its speed.
const SLOW_START = 4;
// The middle one of so many samples is used, since it may be repeated for many files.
const KEPT = 3;
// A connection that has lost packets regains its speed only as it is used. It is doing so while a sample is RISING times the oldest.
const RISING = 1.2;
// The round trip is the least wait for a first byte, of so many.
const WAITS = 16;

export class Line {
  /** @type {number[]} Bytes a ms, after the first. */
  #rates = [];
  /** @type {number[]} */
  #waits = [];
  told = 0; // the rate that the player last heard of, with the round trip

  get wait() {
    return Math.min(...this.#waits);
  }

  // rate is 0 until there has been a sample.
  get rate() {
    return [...this.#rates].sort((a, b) => a - b)[this.#rates.length >> 1] ?? 0;
  }

  get rising() {
    const [first = 0] = this.#rates;
    return (this.#rates.at(-1) ?? 0) > RISING * first;
  }

  /**
   * judge says whether a request was so slow that the line may have been full, and yet brought less than a rate.
   * If its body then came at that rate, or is too short to tell, the CDN may only have been late. Otherwise the line has fallen, and that is all it knows.
   * @param {Timing & { bytes: number, beside: number }} request with what the mesh brought meanwhile
   * @param {number} slow in ms
   * @param {number} rate
   * @param {number} size of the whole file
   */
  judge({ bytes: length, beside, wait, ms }, slow, rate, size = length) {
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
    // A line that has recovered is believed at once, as it would be with no mesh.
    const usual = size / Math.max(this.rate, this.#rates.at(-1) ?? 0), scale = size / bytes;
    let whole = Math.max(this.rate ? usual : ms * scale, 1);
    this.#waits = [...this.#waits, wait].slice(-WAITS);
    if (bytes >= TELLING * size && bytes > 0) {
      const excused = Math.max(ms * (bytes / (bytes + beside)), Math.min(ms, bytes / this.rate)); // which is ms, if there is no rate
      const least = bytes >= size ? excused : Math.max(excused, (excused - SLOW_START * wait) * scale);
      const most = bytes >= size ? excused : (excused + wait) * scale;
      whole = Math.max(Math.min(Math.max(usual, least), most), 1);
      this.#rates = [...this.#rates, size / whole].slice(-KEPT);
    }
    this.told = size / (this.wait + whole);
    return whole;
  }
}
