// Finds the breaks whose start a viewer has missed, from the events that each base repeats. internal/video/timed/breaks.go has the same rule.

// An encoder repeats no more breaks than this.
const MOST_KNOWN = 32;

/** @param {TimedData} detail */
const nameOf = ({ type, attributes, splice }) => type + (attributes ? attributes.ID : splice?.id);

/**
 * openAt returns the breaks that some events begin, and that have neither been ended nor run out by a time.
 * @param {TimedData[]} history
 * @param {number} time
 */
function openAt(history, time) {
  /** @type {Map<string, { start: TimedData, length: number | null }>} */
  const open = new Map();
  for (const event of history) {
    const { splice, attributes } = event, name = nameOf(event), begun = open.get(name);
    if (splice?.way === "in" && !begun) open.clear(); // some sources give a break's end an ID of its own
    else if (begun && (splice?.way === "in" || attributes?.["SCTE35-IN"])) open.delete(name);
    else if (splice) open.set(name, { start: event, length: splice.duration });
    else if (begun) begun.length = Number(attributes?.DURATION) || begun.length;
  }
  return [...open.values()].flatMap(({ start, length }) => (length && start.offset + length <= time ? [] : start));
}

export class Latecomer {
  /** @type {string[]} The data of the breaks that it has been told of, and has not seen end. */
  #known = [];

  /** @param {TimedData} detail which the site has been given */
  told({ splice, data }) {
    if (splice?.way === "out") this.#known = [...this.#known, `${data}`].slice(-MOST_KNOWN);
  }

  /**
   * missed returns what to tell of the breaks that began before a segment, last beyond it, and have not been told of.
   * @param {TimedData[]} history the segment's events in order, after those that it repeats, whose offsets are negative
   * @param {number} length the segment's
   * @returns {TimedData[]}
   */
  missed(history, length) {
    const open = openAt(history, length);
    /** @type {(events: TimedData[], known: string) => boolean} */
    const has = (events, known) => events.some(({ data }) => `${data}` === known);
    this.#known = this.#known.filter((known) => has(open, known) || !has(history, known));
    return open.filter(({ offset, data }) => offset < 0 && !this.#known.includes(`${data}`))
      .map((start) => ({ ...start, offset: 0, splice: start.splice && { ...start.splice, elapsed: -start.offset } }));
  }
}
