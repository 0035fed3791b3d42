// The details: layers, neighbours and traffic.

import { h, size, upTo, write } from "./view.js";

// How many segments the chart shows, and how many seconds a rate is averaged over.
const SHOWN = 40, AVERAGED = 5;

/**
 * @param {number} bytes
 * @param {number} ms
 */
const mbps = (bytes, ms) => `${(ms > 0 ? (bytes * 8) / 1000 / ms : 0).toFixed(1)} Mbps`;

export class Panel {
  #ui;
  /** @type {{ at: number, received: number, sent: number }[]} */
  #samples = [];

  /** @param {UI} ui */
  constructor(ui) {
    this.#ui = ui;
    ui.chart.replaceChildren(...Array.from({ length: SHOWN }, () => h("i")));
  }

  /** @param {Outcome} outcome */
  segment({ layers, ladder }) {
    const { chart, meter } = this.#ui, bar = /** @type {HTMLElement} */ (chart.firstChild);
    bar.className = layers ? "played" : "skipped";
    bar.style.height = `${layers ? (100 * layers) / ladder : 100}%`;
    chart.append(bar);
    this.layers(layers, ladder);
    if (!layers) return;
    meter.style.setProperty("--share", `${layers / ladder}`);
    meter.ariaLabel = meter.title = `Quality: ${layers} of ${ladder} layers`;
  }

  /**
   * @param {number} layers on the screen
   * @param {number} ladder or 0 if it is not known
   */
  layers(layers, ladder) {
    write(this.#ui.layers, layers && ladder ? `${layers} of ${ladder}` : layers || "skipped");
  }

  /** @param {number} seconds since the origin had the picture on the screen, or 0. How old it was by then is not known here. */
  age(seconds) {
    write(this.#ui.delay, seconds ? `${seconds.toFixed(1)} s or more` : "–");
  }

  /** @param {PlayerStats} s */
  everySecond(s) {
    const now = { at: performance.now(), received: s.received, sent: s.sent };
    if (this.#samples.push(now) > AVERAGED + 1) this.#samples.shift();
    const [then] = this.#samples, { videoWidth, videoHeight } = this.#ui.video;
    /** @param {"received" | "sent"} way */
    const traffic = (way) => `${mbps(now[way] - then[way], now.at - then.at)} · ${size(now[way])}`;
    const figures = {
      picture: videoHeight ? `${videoWidth} × ${videoHeight}` : "–",
      skipped: `${s.skipped} of ${s.played + s.skipped}`,
      parents: s.parents, children: s.children,
      down: traffic("received"), up: upTo(s) + traffic("sent"),
      fromPeers: s.received ? `${Math.round((100 * (s.fromPeers - s.fromRelay)) / s.received)}%` : "–",
    };
    for (const [id, text] of Object.entries(figures)) write(this.#ui[id], text);
  }
}
