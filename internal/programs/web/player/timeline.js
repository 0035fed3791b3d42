// The controls for rewinding: a bar to move along, a button to go back a little, and one to return to live.

import { draw, h, write } from "./view.js";

// A button or a key moves by so many seconds. The bar is shown once it is SHORTEST long.
export const STEP = 10;
const SHORTEST = 5;
// Segments that are so many seconds further apart than they last had a break between them.
const LEAST_BREAK = 2;

/** @param {number} seconds */
function clock(seconds) {
  const s = Math.round(seconds), two = (/** @type {number} */ n) => `${Math.floor(n) % 60}`.padStart(2, "0");
  return s < 3600 ? `${Math.floor(s / 60)}:${two(s)}` : `${Math.floor(s / 3600)}:${two(s / 60)}:${two(s)}`;
}

export class Timeline {
  #rewind;
  #bar = /** @type {HTMLInputElement} */ (h("input", { id: "seek", type: "range", min: 0, max: 0, "aria-label": "Time" }));
  #time = h("span", { id: "behind", "aria-hidden": true });
  #row = h("div", { id: "timeline", hidden: "" }, this.#bar, this.#time);
  #back = draw(h("button", { id: "back", hidden: "" }), "Back 10 seconds");
  #live = h("button", { id: "live", class: "main", hidden: "" }, "Back to live");
  #dragging = false;
  /** @type {{ seq: number, due: number } | null} The newest live segment that had video. */
  #newest = null;
  /** @type {{ seq: number, seconds: number }[]} The times off air, each with the segment that ended it. */
  #breaks = [];

  /**
   * @param {Pick<Player, "behind" | "goLive">} player
   * @param {UI} ui
   * @param {import("./rewind.js").Rewind} rewind
   */
  constructor(player, ui, rewind) {
    this.#rewind = rewind;
    ui.pause.after(this.#back);
    ui.volume.after(this.#row);
    ui.buttons.after(this.#live);
    this.#back.onclick = () => (player.behind += STEP);
    this.#live.onclick = () => (ui.stage.focus(), player.goLive().catch(() => {})); // the cover says why not
    this.#bar.oninput = () => ((this.#dragging = true), this.show(false));
    this.#bar.onchange = () => ((this.#dragging = false), (player.behind = -this.#bar.valueAsNumber));
    this.#bar.onpointerup = this.#bar.onblur = () => setTimeout(() => (this.#dragging = false)); // one that ends where it began is no change
    for (const type of ["pointermove", "pointerdown", "focusin"]) ui.stage.addEventListener(type, () => rewind.past.look());
  }

  /** @param {DueSegment} segment a live one that has video */
  add({ seq, due }) {
    const newest = this.#newest, seconds = newest ? due - newest.due - (seq - newest.seq) * this.#rewind.past.length : 0;
    if (seconds >= LEAST_BREAK) this.#breaks.push({ seq, seconds });
    this.#newest = { seq, due };
  }

  clear() {
    [this.#newest, this.#breaks] = [null, []];
  }

  /**
   * lag returns how long before the live picture another was broadcast, breaks included.
   * @param {number} behind seconds of video
   */
  lag(behind = this.#rewind.behind) {
    const { live, length } = this.#rewind.past;
    return behind && this.#breaks.reduce((sum, { seq, seconds }) => sum + (seq > live - behind / length ? seconds : 0), behind);
  }

  /** @param {boolean} live whether the end of the bar is a picture that is on air */
  show(live) {
    const bar = this.#bar, { furthest, replaying } = this.#rewind;
    if (!this.#dragging) [bar.min, bar.value] = [-Math.ceil(furthest), -this.#rewind.behind].map(String);
    const behind = Math.round(this.lag(this.#dragging ? -bar.valueAsNumber : undefined)), end = live ? "Live" : "";
    write(this.#time, behind ? `−${clock(behind)}` : end);
    bar.ariaValueText = behind ? `${clock(behind)} behind live` : end || "The end";
    this.#row.hidden = this.#back.hidden = furthest < SHORTEST && !replaying;
    this.#live.hidden = !replaying && behind < SHORTEST;
  }
}
