// Finds the starts and ends of breaks that a viewer has missed, from the events that each base repeats.
// internal/video/timed/breaks.go has the same rule.

// An encoder repeats no more breaks than this.
const MOST_KNOWN = 32;
// A break that has been given no end lasts so many seconds.
const LONGEST_BREAK = 1200;

/** @param {TimedData} detail */
const nameOf = ({ type, attributes, splice }) => type + (attributes ? attributes.ID : splice?.id);

/**
 * breaksAt returns the breaks that some events begin, and that have neither been ended nor run out by a time.
 * For those that have been ended it returns the end, by the data of the start.
 * @param {TimedData[]} history
 * @param {number} time
 */
function breaksAt(history, time) {
  /** @type {Map<string, { start: TimedData, length: number | null }>} */
  const begun = new Map();
  /** @type {Map<string, TimedData>} */
  const ends = new Map();
  for (const event of history) {
    const { splice, attributes } = event, name = nameOf(event), own = begun.get(name);
    if (splice?.way === "in" || (own && attributes?.["SCTE35-IN"])) {
      for (const [other, { start }] of begun) {
        if (own && other !== name) continue; // some sources give a break's end an ID of its own, and that ends all
        ends.set(`${start.data}`, event);
        begun.delete(other);
      }
    } else if (splice) {
      begun.set(name, { start: event, length: splice.duration });
      ends.delete(`${event.data}`);
    } else if (own) {
      own.length = Number(attributes?.DURATION) || own.length;
    }
  }
  const open = [...begun.values()].flatMap(({ start, length }) => (start.offset + (length || LONGEST_BREAK) <= time ? [] : start));
  return { open, ends };
}

export class Latecomer {
  /** @type {string[]} The data of the breaks that it has been told of, and has not seen end. */
  #known = [];
  /** @type {string[]} Those that have ended since, of which it has yet to be told. */
  #owed = [];
  /** @type {Map<string, TimedData>} As of the last segment. */
  #ends = new Map();

  /** @param {TimedData} detail which the site has been given */
  told({ splice, data }) {
    this.#owed = this.#owed.filter((start) => `${this.#ends.get(start)?.data}` !== `${data}`);
    if (splice?.way === "out") this.#known = [...this.#known, `${data}`].slice(-MOST_KNOWN);
  }

  /**
   * missed returns what happened before a segment and has not been told: the ends of breaks that it knows of,
   * and then the starts of those that last beyond the segment.
   * @param {TimedData[]} history the segment's events in order, after those that it repeats, whose offsets are negative
   * @param {number} length the segment's
   * @returns {TimedData[]}
   */
  missed(history, length) {
    const { open, ends } = breaksAt(history, length);
    this.#ends = ends;
    this.#owed = [...this.#owed, ...this.#known].filter((start) => ends.has(start));
    /** @type {(events: TimedData[], known: string) => boolean} */
    const has = (events, known) => events.some(({ data }) => `${data}` === known);
    this.#known = this.#known.filter((known) => has(open, known) || !has(history, known));
    const ended = new Set(this.#owed.flatMap((start) => ends.get(start) ?? []));
    const unknown = open.filter(({ data }) => !this.#known.includes(`${data}`));
    return [...ended, ...unknown].filter(({ offset }) => offset < 0)
      .map((event) => ({ ...event, offset: 0, splice: event.splice && { ...event.splice, elapsed: -event.offset } }));
  }
}
