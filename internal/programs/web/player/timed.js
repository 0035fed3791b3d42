// Tells the site of a segment's timed data, each piece as its picture is shown. docs/timed-data.md gives the format.

import { messages } from "./cmaf.js";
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

/** @param {Bytes} data */
const attributes = (data) => Object.fromEntries([...new TextDecoder().decode(data).matchAll(/([A-Z0-9-]+)=(?:"([^"]*)"|([^,]*))/g)].map(([, name, quoted, bare]) => [name, quoted ?? bare]));

export class Timed {
  #video; #tell;
  /** @type {{ at: number, detail: TimedData }[]} In order, with their times in the video. */
  #waiting = [];
  #timer = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {(detail: TimedData) => void} tell
   */
  constructor(video, tell) {
    this.#video = video;
    this.#tell = tell;
    video.addEventListener("emptied", () => (this.#waiting = []));
  }

  /**
   * add takes a segment that has come on the screen, and where it starts in the video. With no start, it was too late to be shown.
   * @param {{ seq: number, base: Bytes }} segment
   * @param {number} start
   */
  add({ seq, base }, start = -Infinity) {
    for (const missed of this.#waiting) missed.at = -Infinity;
    for (const { scheme, value, offset, duration, id, data } of messages(base).sort((a, b) => a.offset - b.offset)) {
      const type = TYPES[scheme];
      if (!type) continue;
      /** @type {TimedData} */
      const detail = { type, seq, offset, data };
      if (type === "daterange") detail.attributes = attributes(data);
      if (type === "scte35" && (value === "out" || value === "in")) detail.splice = { way: value, id, duration };
      this.#waiting.push({ at: start + offset, detail });
    }
    this.#look();
  }

  #look() {
    clearTimeout(this.#timer);
    const { currentTime, paused, seeking } = this.#video, reached = paused || seeking ? -Infinity : currentTime;
    while (this.#waiting[0]?.at <= reached) this.#tell(this.#waiting.splice(0, 1)[0].detail);
    if (this.#waiting.length) this.#timer = setTimeout(() => this.#look(), paused ? PAUSED_TICK : TICK);
  }
}
