// The viewer's choice of sound: the main track, or a commentary. The peer fetches that, and checks it.

import { recall, remember } from "./storage.js";
import { h, onPick } from "./view.js";

const KEY = "layermesh.sound";

export class Commentary {
  /** @type {SoundTrack[]} The main one first, or none if there is no choice. */
  offered = [];
  /** A name or a language, which is kept through broadcasts that lack it. */
  choice = recall(KEY);
  #ui; #changed;

  /**
   * @param {UI} ui
   * @param {() => void} changed is called when the choice has, or what is offered
   */
  constructor(ui, changed) {
    this.#ui = ui;
    this.#changed = changed;
    onPick(ui.commentary, ui.stage, (name) => this.choose(name));
  }

  /** The name of the track that the choice stands for. The peer's rule is the same: see Find in network/extras. */
  get current() {
    const { offered, choice } = this;
    return (offered.find(({ name }) => name === choice) ?? offered.find(({ language }) => [language, language.split("-")[0]].includes(choice)) ?? offered[0])?.name ?? "";
  }

  /** The same, but "" for the main sound. */
  get wanted() {
    return this.current === this.offered[0]?.name ? "" : this.current;
  }

  /** @param {string} choice */
  choose(choice) {
    if (choice === this.choice) return;
    remember(KEY, (this.choice = choice));
    this.#show();
  }

  /** @param {SoundTrack[]} offered */
  review(offered = this.offered) {
    const spelt = (/** @type {SoundTrack[]} */ tracks) => JSON.stringify(tracks, ["language", "name"]);
    if (spelt(offered) === spelt(this.offered)) return;
    this.offered = offered;
    this.#ui.voices.hidden = !offered.length;
    this.#ui.commentary.replaceChildren(...offered.map(({ name }) => h("option", { value: name }, name)));
    this.#show();
  }

  #show() {
    this.#ui.commentary.value = this.current;
    this.#changed();
  }
}
