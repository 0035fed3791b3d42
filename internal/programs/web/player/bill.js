// What is on: the title of the picture's match on the bar, and on the cover a countdown to the next.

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
  /** @type {Showing | null} As at the live picture. */
  #showing = null;
  /** @type {Map<number, Showing["matches"][number]>} The latest about each match that has had video, by its id. */
  #heard = new Map();

  /** @param {UI} ui */
  constructor(ui) {
    this.#ui = ui;
  }

  /** @param {Showing | null} showing or null, to forget the broadcast */
  hear(showing) {
    this.#showing = showing;
    if (!showing) this.#heard.clear();
    for (const match of showing?.matches ?? []) {
      // A match is announced before its first segment, which then follows all those of the others.
      const first = match.first || (match.state === "live" && Math.max(0, ...[...this.#heard.values()].map(({ last }) => last)) + 1);
      if (first) this.#heard.set(match.id, { ...match, first });
      else this.#heard.delete(match.id);
    }
  }

  /**
   * A match is live for as long as its pictures are on the screen. One that the player has not heard of has no title.
   * @param {number} seq
   * @returns {Programme | null}
   */
  #at(seq) {
    const own = [...this.#heard.values()].sort((a, b) => b.first - a.first).find(({ first }) => first <= seq);
    return own && seq <= (own.last || seq) ? { id: own.id, title: own.title, state: "live", start_ms: own.start_ms, next: this.#showing?.programme.next ?? null } : null;
  }

  /**
   * show reports whether the programme has changed.
   * @param {number} seq the segment on the screen, or 0 for the live picture
   */
  show(seq) {
    const ui = this.#ui, showing = this.#showing, programme = seq ? this.#at(seq) : showing?.programme ?? null, next = programme?.state === "live" ? null : programme?.next;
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
