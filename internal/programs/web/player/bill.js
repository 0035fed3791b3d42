// What is on: the live match's title on the bar, and on the cover a countdown to the next.

import { write } from "./view.js";

const MINUTE = 60, HOUR = 60 * MINUTE, DAY = 24 * HOUR;

/** @param {number} seconds */
function countdown(seconds) {
  if (seconds <= 0) return "Starting soon";
  if (seconds >= 2 * DAY) return `In ${Math.round(seconds / DAY)} days`;
  const [hours, ...rest] = [seconds / HOUR, (seconds % HOUR) / MINUTE, seconds % MINUTE].map(Math.floor);
  return [...(hours ? [hours] : []), ...rest.map((n) => `${n}`.padStart(2, "0"))].join(":");
}

// This is in the viewer's own time zone. The countdown goes by the origin's clock, so it is right even if the viewer's is not.
/** @param {number} ms */
const date = (ms) => new Date(ms).toLocaleString(undefined, { weekday: "long", day: "numeric", month: "long", hour: "numeric", minute: "2-digit" });

// The peer gives the fields in any order.
/** @param {Programme | null} programme */
const spelt = (programme) => JSON.stringify(programme, ["id", "title", "state", "start_ms", "next"]);

export class Bill {
  /** @type {Programme | null} */
  programme = null;
  #ui;

  /** @param {UI} ui */
  constructor(ui) {
    this.#ui = ui;
  }

  /**
   * show reports whether the programme has changed.
   * @param {Showing | null | undefined} showing
   */
  show(showing) {
    const ui = this.#ui, programme = showing?.programme ?? null, next = programme?.state === "live" ? null : programme?.next;
    if (showing && next) write(ui.countdown, countdown(Math.ceil((next.start_ms - showing.now_ms) / 1000)));
    if (spelt(programme) === spelt(this.programme)) return false;
    this.programme = programme;
    ui.bill.hidden = !next;
    write(ui.title, programme?.state === "live" ? programme.title : "");
    write(ui.next, next && next.id !== programme?.id ? `Next: ${next.title}` : "");
    write(ui.date, next ? date(next.start_ms) : "");
    return true;
  }
}
