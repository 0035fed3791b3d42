// The keys and buttons, and what covers the picture.
//
// The buttons are the player's own. A browser's keep the keys to themselves once they are clicked, have a
// timeline of only what is in the video, and fill the screen with the video alone, where no message can be shown.

import { recall, remember } from "./storage.js";
import { STEP } from "./timeline.js";
import { draw, offer, onChoice, write } from "./view.js";

// The buttons go once the pointer has rested for so many ms.
const LINGER = 3000;
// What is mentioned over the picture stays for so many ms.
const MENTION = 8000;
// A touch within so many ms of a tap is the rest of a double tap.
const DOUBLE_TAP = 500;
const VOLUME_STEP = 0.1;
const VOLUME = "layermesh.volume", MUTED = "layermesh.muted";

export class Controls {
  #player; #ui; #captions;
  /** For each button, what it opens. */
  #sheets;
  #heard = false;
  #sliding = false;
  #audible = 1; // the volume that the viewer last settled on, if it has been turned down to nothing since
  #resting = 0;
  /** @type {Map<string, { text: string, until: number }>} The latest on each subject, with when it goes. */
  #mentioned = new Map();

  /**
   * @param {Pick<Player, "resume" | "pause" | "paused" | "behind" | "goLive"> & HTMLElement} player
   * @param {UI} ui
   * @param {import("./captions.js").Captions} captions
   * @param {import("./television.js").Television} television
   * @param {() => void} start is called by the button on the cover
   */
  constructor(player, ui, captions, television, start) {
    this.#player = player;
    this.#ui = ui;
    this.#captions = captions;
    const { video, stage } = ui;
    this.#sheets = new Map([[ui.details, ui.panel], [ui.television, ui.tv]]);
    ui.details.onclick = () => this.#toggle(ui.details);
    ui.television.onclick = () => this.#toggle(ui.television) && television.opened();
    ui.start.onclick = () => (stage.focus(), start());
    ui.unmute.onclick = () => (this.#setSound(video.volume || this.#audible, false), stage.focus());
    const volume = parseFloat(recall(VOLUME));
    [video.volume, video.muted] = [volume > 0 && volume <= 1 ? volume : 1, recall(MUTED) === "true"];

    const pause = () => (player.paused ? player.resume().catch(() => {}) : player.pause()); // the cover says why not
    const mute = () => this.#setSound(video.volume || this.#audible, !video.muted), fill = () => this.#fillScreen();
    ui.pause.onclick = pause;
    ui.mute.onclick = mute;
    ui.volume.oninput = () => this.#setSound(ui.volume.valueAsNumber, false, true);
    ui.volume.onchange = ui.volume.onpointerup = () => (this.#sliding = false);
    ui.captions.onclick = () => captions.next();
    onChoice(ui, ui.subtitles, (n) => captions.show(n - 1));
    ui.pop.onclick = () => (video.matches(":picture-in-picture") ? document.exitPictureInPicture() : video.requestPictureInPicture()).catch(() => {});
    ui.fill.onclick = fill;
    // One who uses a pointer does not know that a button has the focus, and takes Space for pause.
    ui.buttons.onclick = ({ detail: clicks, target }) => (clicks && !(target instanceof HTMLSelectElement) ? stage.focus() : undefined);
    // A tap only brings the buttons back.
    video.onclick = (e) => !video.controls && e.pointerType === "mouse" && pause();
    video.ondblclick = () => video.controls || fill();
    // A tap goes to whatever is there when the finger lifts, so the buttons do not come until it has.
    stage.onpointermove = ui.frame.onpointerdown = (e) => {
      if (!/touch|pen/.test(e.pointerType) || stage.matches(".awake")) this.#wake();
    };
    let woken = -Infinity; // when a tap last brought them
    ui.frame.onclick = (e) => {
      if (!stage.matches(".awake") && !player.paused) woken = e.timeStamp;
      this.#wake();
    };
    // A slider moves as soon as it is touched, with no click.
    ui.buttons.addEventListener("touchstart", (e) => e.timeStamp < woken + DOUBLE_TAP && e.preventDefault(), { passive: false });
    // Nor may the second of two clicks press what the first has put under the pointer.
    /** @type {EventTarget | null} */
    let first;
    /** @param {MouseEvent} e */
    const keepAim = (e) => {
      if (e.detail < 2) first = e.target;
      else if (e.target !== first) (e.preventDefault(), e.stopPropagation());
    };
    for (const type of /** @type {const} */ (["mousedown", "click", "dblclick"])) ui.frame.addEventListener(type, keepAim, true);

    // Once there has been sound, silence is the viewer's own choice.
    video.onvolumechange = video.onplaying = () => {
      this.#heard ||= !video.muted;
      this.#showButtons();
    };
    stage.onfullscreenchange = video.textTracks.onchange = video.textTracks.onaddtrack = () => this.#showButtons();

    /** @type {Record<string, (() => unknown) | undefined>} */
    const keys = {
      k: pause, " ": pause, m: mute, f: fill,
      arrowup: () => this.#setSound(video.volume + VOLUME_STEP, false),
      arrowdown: () => this.#setSound(video.volume - VOLUME_STEP, video.muted),
      arrowleft: () => (player.behind += STEP),
      arrowright: () => (player.behind -= STEP),
      l: () => player.goLive().catch(() => {}),
      c: () => captions.next(),
      d: () => this.#toggle(ui.details),
      escape: () => this.close(),
    };
    player.addEventListener("keydown", (e) => {
      const key = e.key.toLowerCase(), act = keys[key];
      if (!act || e.ctrlKey || e.metaKey || e.altKey || (!e.defaultPrevented && this.#hasOwnUse(e.composedPath()[0], key))) return;
      if (key !== "escape") e.preventDefault(); // the site would scroll, and may have a dialogue to close
      this.#wake();
      act();
    });
  }

  /**
   * @param {Description} said
   * @param {boolean} startable
   */
  show({ state, label, heading, advice, warning }, startable) {
    const ui = this.#ui;
    ui.frame.dataset.state = state;
    const mentioned = [...this.#mentioned.values()].filter(({ until }) => performance.now() <= until).map(({ text }) => text);
    warning = [warning, ...mentioned].filter(Boolean).join(" ");
    for (const [id, text] of Object.entries({ label, heading, words: advice, warning })) write(ui[id], text);
    [ui.cover.hidden, ui.start.hidden, ui.video.controls] = [!heading, !startable, state === "hls"];
    this.#showButtons();
  }

  /**
   * @param {string} subject
   * @param {string} text for the next calls of show, in place of any other on that subject
   */
  mention(subject, text) {
    this.#mentioned.set(subject, { text, until: performance.now() + MENTION });
  }

  clear() {
    this.#mentioned.clear();
    this.close();
  }

  close() {
    for (const [button, sheet] of this.#sheets) {
      if (sheet.matches(":focus-within")) button.focus();
      [sheet.hidden, button.ariaExpanded] = [true, "false"];
    }
  }

  /**
   * hasOwnUse reports whether a key means something to the node that has the focus.
   * @param {EventTarget} node
   * @param {string} key
   */
  #hasOwnUse(node, key) {
    if (!(node instanceof Element) || key === "escape") return false;
    if (node === this.#ui.sharing) return true;
    return key === " " ? node.matches("button, select, video[controls], .sheet") : key.startsWith("arrow") && node.matches("input:not(#seek), select, video[controls], .sheet, .sheet *");
  }

  /** @param {HTMLElement} button */
  #toggle(button) {
    const sheet = /** @type {HTMLElement} */ (this.#sheets.get(button)), open = sheet.hidden;
    this.close();
    [sheet.hidden, button.ariaExpanded] = [!open, `${open}`];
    return open;
  }

  /**
   * Only what the viewer chooses is remembered, and not the silence that a browser or a site asks for.
   * No volume at all counts as muted, so that the next visit offers to turn the sound on.
   * @param {number} volume
   * @param {boolean} muted
   * @param {boolean} sliding whether it may only be passing through that volume
   */
  #setSound(volume, muted, sliding = false) {
    const { video } = this.#ui, was = video.muted;
    if (!this.#sliding) this.#audible = video.volume || this.#audible;
    this.#sliding = sliding;
    video.volume = Math.min(Math.max(Math.round(100 * volume) / 100, 0), 1);
    remember(VOLUME, video.volume || this.#audible);
    video.muted = muted || !video.volume;
    if (video.muted !== was) remember(MUTED, video.muted);
  }

  // An iPhone fills its screen with nothing but a video.
  #fillScreen() {
    const { stage, video } = this.#ui;
    if (!document.fullscreenEnabled) return video.readyState && video.webkitEnterFullscreen?.();
    return (stage.matches(":fullscreen") ? document.exitFullscreen() : stage.requestFullscreen()).catch(() => {}); // it may want a click first
  }

  #wake() {
    const { classList } = this.#ui.stage;
    classList.add("awake");
    clearTimeout(this.#resting);
    this.#resting = setTimeout(() => classList.remove("awake"), LINGER);
  }

  #showButtons() {
    const ui = this.#ui, { video } = ui, { paused } = this.#player, tracks = this.#captions.readable;
    ui.frame.classList.toggle("paused", paused);
    draw(ui.pause, paused ? "Play" : "Pause");
    draw(ui.mute, video.muted ? "Unmute" : "Mute");
    draw(ui.fill, ui.stage.matches(":fullscreen") ? "Leave full screen" : "Full screen");
    ui.volume.valueAsNumber = video.muted ? 0 : video.volume;
    // Captions have only channels' numbers for names, so they need no menu.
    const showing = tracks.findIndex((track) => track.mode === "showing"), named = tracks.some((track) => track.kind === "subtitles");
    offer(ui.subtitles, named ? [{ label: "Off", language: "en" }, ...tracks] : [], showing + 1);
    ui.subtitles.parentElement?.classList.toggle("on", showing >= 0);
    [ui.captions.ariaPressed, ui.captions.hidden] = [`${showing >= 0}`, named || !tracks.length];
    ui.pop.hidden = !document.pictureInPictureEnabled || !ui.cover.hidden;
    ui.fill.hidden = !document.fullscreenEnabled && !video.webkitEnterFullscreen;
    ui.unmute.hidden = !ui.cover.hidden || !video.muted || this.#heard;
  }
}
