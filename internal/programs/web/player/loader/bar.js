// The element's question about sharing, as a bar of its own beside somebody else's player.

import { Consent } from "../consent.js";
import { consent, fill, h } from "../view.js";
import css from "./bar.css";

export class Bar {
  #element = h("div", { class: "layermesh-sharing", tabindex: -1, hidden: "" });
  #home;

  /**
   * @param {Element | null | undefined} home what it goes in, if the site has said
   * @param {() => void} changed
   * @param {AbortSignal} signal removes it
   */
  constructor(home, changed, signal) {
    this.#home = home;
    this.consent = new Consent(/** @type {UI} */ ({ ...fill(this.#element, css, consent()), stage: this.#element }), changed);
    this.consent.follow(signal);
    signal.addEventListener("abort", () => this.#element.remove());
  }

  /** @param {Element | null | undefined} player */
  show(player) {
    if (this.#home === undefined) this.#element.isConnected || player?.after(this.#element);
    else if (this.#home && this.#element.parentNode !== this.#home) this.#home.append(this.#element);
    this.#element.hidden = false;
  }

  hide() {
    this.#element.hidden = true;
  }
}
