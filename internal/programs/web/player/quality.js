// The viewer's choice of quality: automatic, or a cap.
//
// A cap is in kbit/s, so that it means the same whatever the next match's ladder is. The base is fetched under any cap, and Infinity is none.

import { network } from "./consent.js";
import { recall, remember } from "./storage.js";
import { h, onChoice, size, write } from "./view.js";

// What is chosen where data costs money is kept apart, so that a choice on Wi-Fi cannot run up a bill.
const KEY = "layermesh.quality", SPARING_KEY = "layermesh.quality.mobile";
// On mobile data the default is at most this, which is 720 MB an hour. The origin hears of the cap, and makes a rendition for it if enough viewers have one.
const MOBILE_KBPS = 1600;
// A phone's screen has a shorter side of under so many CSS pixels.
const PHONE = 600;

// A phone whose browser does not name its network may be on mobile data.
function isSparing() {
  const { metered, doubtful } = network();
  return metered || (doubtful && Math.min(screen.width, screen.height) < PHONE);
}

/** @param {string} key */
const recalled = (key) => [parseFloat(recall(key))].find((kbps) => kbps >= 0);

/** @param {Quality} quality */
const name = ({ lines, kbps }) => (lines ? `${lines}p` : `${kbps / 1000} Mbps`);

/** @param {Quality} quality */
const hourly = ({ kbps }) => `${size(125 * kbps * 3600)} an hour`;

export class Qualities {
  /** @type {Quality[]} Those of the broadcast, lowest first. */
  offered = [];
  maxKbps = Infinity;
  #ui; #changed;

  /**
   * @param {UI} ui
   * @param {() => void} changed is called when the cap has, or what is offered
   */
  constructor(ui, changed) {
    this.#ui = ui;
    this.#changed = changed;
    this.maxKbps = this.#standing();
    onChoice(ui, ui.quality, (kbps) => this.choose(kbps));
  }

  /** How many of those the cap allows. */
  get allowed() {
    return this.maxKbps === Infinity ? Infinity : Math.max(this.offered.filter(({ kbps }) => kbps <= this.maxKbps).length, 1);
  }

  /** The same, for a player that stays with one of them. The top may grow, so it is not for mobile data. */
  get pinned() {
    return isSparing() ? Math.max(Math.min(this.allowed, this.offered.length - 1), 1) : this.allowed;
  }

  /** The cap as the peer takes it, where 0 is none. */
  get mostKbps() {
    return this.maxKbps < 2 ** 31 ? Math.max(Math.floor(this.maxKbps), 1) : 0;
  }

  /** How many layers the best has. */
  get ladder() {
    return this.offered.at(-1)?.layers ?? this.offered.length;
  }

  /** @param {number} kbps */
  choose(kbps) {
    if (!(kbps >= 0)) throw new RangeError("maxKbps must be 0 or more, or Infinity for automatic");
    remember(isSparing() ? SPARING_KEY : KEY, kbps);
    this.review();
  }

  /**
   * review takes up any change of network, of the choice in another tab, or of the broadcast's qualities.
   * @param {Quality[]} offered
   */
  review(offered = this.offered) {
    const before = this.maxKbps, spelt = () => JSON.stringify(this.offered, ["lines", "kbps"]), listed = spelt();
    this.offered = offered;
    this.maxKbps = this.#standing();
    if (this.maxKbps === before && spelt() === listed) return;
    this.#show();
    this.#changed();
  }

  #standing() {
    const usual = recalled(KEY) ?? Infinity;
    if (!isSparing()) return usual;
    return recalled(SPARING_KEY) ?? (navigator.connection?.saveData ? 0 : Math.min(usual, MOBILE_KBPS));
  }

  #show() {
    const { picker, picked, quality } = this.#ui, [top, ...lower] = this.offered.toReversed(), cap = this.offered[this.allowed - 1] ?? top;
    picker.hidden = !lower.length;
    if (picker.hidden) return;
    quality.replaceChildren(
      h("option", { value: Infinity }, `Automatic, up to ${name(top)}: ${hourly(top)}`),
      ...lower.map((q) => h("option", { value: q.kbps }, `${q === this.offered[0] ? "" : "Up to "}${name(q)}: ${hourly(q)}`)));
    quality.value = `${cap === top ? Infinity : cap.kbps}`;
    write(picked, cap === top ? "Auto" : name(cap));
  }
}
