// The keys and buttons, and what covers the picture.

import { write } from "./view.js";

export class Controls {
  #ui;
  #sheets; // for each button, what it opens
  #heard = false;

  constructor(player, ui, captions, television) {
    const { video, stage } = (this.#ui = ui);
    const play = () => player.play().catch(() => {}); // the cover says why not
    this.#sheets = new Map([[ui.details, ui.panel], [ui.television, ui.tv]]);
    ui.details.onclick = () => this.#toggle(ui.details);
    ui.television.onclick = () => this.#toggle(ui.television) && television.opened();
    ui.start.onclick = () => (stage.focus(), play());
    ui.unmute.onclick = () => ((video.muted = false), video.focus());
    // Once there has been sound, silence is the viewer's own choice.
    video.onvolumechange = video.onplaying = () => {
      this.#heard ||= !video.muted;
      this.#offerSound();
    };

    const keys = {
      k: () => (player.paused ? play() : player.pause()),
      m: () => (video.muted = !video.muted),
      f: () => (document.fullscreenElement ? document.exitFullscreen() : stage.requestFullscreen?.()),
      c: () => captions.next(),
      d: ui.details.onclick,
      escape: () => this.close(),
    };
    player.addEventListener("keydown", (e) => {
      const key = e.key.toLowerCase(), typing = e.composedPath()[0] === ui.sharing && key !== "escape";
      if (!e.ctrlKey && !e.metaKey && !e.altKey && !typing) keys[key]?.();
    });
  }

  show({ state, label, heading, words, warning }) {
    const ui = this.#ui;
    ui.frame.dataset.state = state;
    for (const [id, text] of Object.entries({ label, heading, words, warning })) write(ui[id], text);
    // The controls go with the picture, and must not take the keyboard's place with them.
    if (heading && ui.video.matches(":focus")) ui.stage.focus();
    [ui.cover.hidden, ui.video.controls, ui.start.hidden] = [!heading, !heading, state !== "idle"];
    this.#offerSound();
  }

  close() {
    for (const [button, sheet] of this.#sheets) {
      if (sheet.matches(":focus-within")) button.focus();
      [sheet.hidden, button.ariaExpanded] = [true, false];
    }
  }

  #toggle(button) {
    const sheet = this.#sheets.get(button), open = sheet.hidden;
    this.close();
    [sheet.hidden, button.ariaExpanded] = [!open, open];
    return open;
  }

  #offerSound() {
    const { cover, unmute, video } = this.#ui;
    unmute.hidden = !cover.hidden || !video.muted || this.#heard;
  }
}
