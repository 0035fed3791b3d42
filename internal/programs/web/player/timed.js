// Tells the site of a segment's timed data, each piece as its picture is shown. docs/developers/timed-data.md gives the format.

import { Latecomer } from "./breaks.js";
import { messages } from "./cmaf.js";
import { fromBase64 } from "./link.js";
import { clearTimeout, setTimeout } from "./timers.js";

/** @type {Record<string, TimedData["type"] | undefined>} */
const TYPES = {
  "urn:scte:scte35:2013:bin": "scte35",
  "https://aomedia.org/emsg/ID3": "id3",
  "https://developer.apple.com/streaming/emsg-id3": "id3",
  "urn:layermesh:daterange": "daterange",
};

// The video is looked at this often, in ms, while any is waiting.
const TICK = 10, PAUSED_TICK = 200;
// A video that starts from a picture may say that it began up to so many seconds later.
const SLACK = 0.1;
// Dates are whole ms.
const ROUNDING = 0.0005;

/** @param {Uint8Array} data */
const attributes = (data) => Object.fromEntries([...new TextDecoder().decode(data).matchAll(/([A-Z0-9-]+)=(?:"([^"]*)"|([^,]*))/g)].map(([, name, quoted, bare]) => [name, quoted ?? bare]));

/**
 * describe returns an event as the site gets it.
 * @param {TimedData} detail
 * @param {string | undefined} way
 * @param {number} id
 * @param {number | null} duration
 */
function describe(detail, way, id, duration) {
  if (detail.type === "daterange") detail.attributes = attributes(detail.data);
  if (detail.type !== "id3" && (way === "out" || way === "in")) detail.splice = { way, id, duration };
  return detail;
}

/**
 * earlier returns the origin's word on the events from before a segment's run. Its times are in ns.
 * @param {number} seq
 * @param {Run} run
 */
function earlier(seq, { due = 0, age = 0, marks }) {
  /** @type {{ Date: number, At: number, Kind: TimedData["type"], Data: string, Way?: string, ID?: number, Duration?: number }[]} */
  const all = JSON.parse(marks || "[]");
  return all.filter((mark) => mark.Date / 1e9 < due - ROUNDING).map((mark) => {
    const detail = { type: mark.Kind, seq, offset: (mark.Date + mark.At) / 1e9 - due - age, data: fromBase64(mark.Data) };
    return describe(detail, mark.Way, mark.ID ?? 0, mark.Duration ? mark.Duration / 1e9 : null);
  });
}

/**
 * historyOf returns a segment's events in order. Those that it repeats come first, and have negative offsets.
 * The encoder's word counts only within the run.
 * @param {{ seq: number, base: Bytes, run?: Run }} segment
 * @param {number} length
 */
function historyOf({ seq, base, run = { count: 1 } }, length) {
  const own = messages(base).flatMap(({ scheme, value, age, offset, duration, id, data }) => {
    const type = TYPES[scheme];
    if (!type || (age && (age >= run.count || offset >= age * length))) return [];
    return describe({ type, seq, offset: offset - age * length, data }, value, id, duration);
  });
  return [...earlier(seq, run), ...own].sort((a, b) => a.offset - b.offset);
}

export class Timed {
  #video; #tell;
  #late = new Latecomer();
  /** @type {{ at: number, index: number, detail: TimedData }[]} In order, with their times in the video and their places in their segments. */
  #waiting = [];
  /** @type {{ seq: number, index: number } | null} The last that was told, unless the viewer has jumped since. */
  #told = null;
  #whole = false; // nothing has interrupted the segment on the screen, so all its pictures count as shown
  #interrupted = true; // since that segment came, so the next may begin anywhere
  #timer = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {(detail: TimedData) => void} tell
   */
  constructor(video, tell) {
    this.#video = video;
    this.#tell = (/** @type {TimedData} */ detail) => (this.#late.told(detail), tell(detail));
    video.addEventListener("emptied", () => (this.#waiting = []));
    for (const type of ["emptied", "pause"]) video.addEventListener(type, () => ([this.#whole, this.#interrupted] = [false, true]));
  }

  // What the viewer asks to see again is told again.
  jump() {
    this.#told = null;
  }

  // clear forgets the broadcast.
  clear() {
    [this.#told, this.#late] = [null, new Latecomer()];
  }

  /**
   * add takes a segment that has come on the screen, and where it starts in the video.
   * @param {{ seq: number, base: Bytes, start: number, run?: Run }} segment
   * @param {number} length its seconds if it is live, and otherwise 0: a replay tells only of what it shows
   */
  add(segment, length = 0) {
    const { seq, start } = segment, history = historyOf(segment, length);
    this.#pass(Infinity);
    [this.#whole, this.#interrupted] = [!this.#interrupted, this.#video.paused];
    if (length && !this.#video.paused) this.#late.missed(history, length).forEach(this.#tell);
    for (const [index, detail] of history.filter(({ offset }) => offset >= 0).entries()) {
      if (seq !== this.#told?.seq || index > this.#told.index) this.#waiting.push({ at: start + detail.offset, index, detail });
    }
    this.#look();
  }

  #look() {
    clearTimeout(this.#timer);
    const { currentTime, paused, seeking } = this.#video;
    if (!paused && !seeking) this.#pass(currentTime);
    if (this.#waiting.length) this.#timer = setTimeout(() => this.#look(), paused ? PAUSED_TICK : TICK);
  }

  /** @param {number} reached a time in the video */
  #pass(reached) {
    while (this.#waiting[0]?.at <= reached) {
      const [{ at, index, detail }] = this.#waiting.splice(0, 1);
      if (!this.#whole && !this.#shown(at)) continue;
      this.#told = { seq: detail.seq, index };
      this.#tell(detail);
    }
  }

  /** @param {number} at */
  #shown(at) {
    const { played, currentTime } = this.#video, spans = Array.from({ length: played.length }, (_, i) => [played.start(i), played.end(i)]);
    return [...spans, [currentTime, currentTime]].some(([from, to]) => from - SLACK <= at && at <= to);
  }
}
