// The viewer's choice of quality: automatic, or a cap.
//
// A cap is in kbit/s, so that it means the same whatever the next match's ladder is. The base is fetched under any cap, and Infinity is none.

import { network } from "./consent.js";
import { recall, remember } from "./storage.js";
import { h, size, write } from "./view.js";

// What is chosen where data costs money is kept apart, so that a choice on Wi-Fi cannot run up a bill.
const KEY = "layermesh.quality", SPARING_KEY = "layermesh.quality.mobile";
// On mobile data the default is at most this. It is never the top layer of a fixed ladder, so it is the base until the ladder is known.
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
const name = ({ lines, kbps, fewerFrames }) => (lines ? `${lines}p${fewerFrames ? ", less smooth" : ""}` : `${kbps / 1000} Mbps`);

/** @param {Quality} quality */
const hourly = ({ kbps }) => `${size(125 * kbps * 3600)} an hour`;

export class Qualities {
  /** @type {Quality[]} Those of the broadcast, lowest first. */
  offered = [];
  maxKbps = Infinity;
  // A ladder that keeps a layer's place follows the audience. It is told of the cap, so a cap that followed it in turn would never be given a rendition.
  #follows = false;
  #ui; #changed;

  /**
   * @param {UI} ui
   * @param {() => void} changed is called when the cap has, or what is offered
   */
  constructor(ui, changed) {
    this.#ui = ui;
    this.#changed = changed;
    this.maxKbps = this.#standing();
    // One who uses a pointer does not know that the list has the focus, and expects the keys to be the player's.
    let pointed = false;
    for (const type of ["pointerdown", "blur"]) ui.quality.addEventListener(type, () => (pointed = type !== "blur"));
    ui.quality.onchange = () => {
      this.choose(Number(ui.quality.value));
      if (pointed) ui.stage.focus();
    };
  }

  /** How many of those the cap allows. */
  get allowed() {
    return this.maxKbps === Infinity ? Infinity : Math.max(this.offered.filter(({ kbps }) => kbps <= this.maxKbps).length, 1);
  }

  /** How many layers that is. */
  get layers() {
    return this.offered[this.allowed - 1]?.layers ?? this.allowed;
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
    this.#follows ||= this.ladder > offered.length;
    this.maxKbps = this.#standing();
    if (this.maxKbps === before && spelt() === listed) return;
    this.#show();
    this.#changed();
  }

  #standing() {
    const usual = recalled(KEY) ?? Infinity;
    if (!isSparing()) return usual;
    const belowTop = this.#follows ? Infinity : this.offered.at(-2)?.kbps ?? 0;
    return recalled(SPARING_KEY) ?? (navigator.connection?.saveData ? 0 : Math.min(usual, MOBILE_KBPS, belowTop));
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
