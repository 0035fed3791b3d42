// Plays the site's own HLS while the mesh cannot be reached. The peer goes on trying, and never sees that video.

import { canPlay } from "./source.js";
import { playsHLS } from "./television.js";
import { clearTimeout, now, setTimeout } from "./timers.js";

// These labels say that the mesh is out of reach, and that nothing is on. See internal/programs/explain.
const LOST = ["No signal", "Blocked"], NOTHING_ON = ["Off air", "Coming up", "Ended"];
// Times are in seconds. A loss of signal that is shorter than this is left to mend itself.
const DOUBT = 2;
// HLS that has not moved for so long has failed. It is tried again after RETRY.
const STALL = 10, RETRY = 5;
// The mesh must have had every segment for a while before it gets the picture back. That doubles if it loses it again within LONGEST_TRIAL.
const SHORTEST_TRIAL = 5, LONGEST_TRIAL = 160;

/** @typedef {Description & { obstacle?: string }} Said */

export class Fallback {
  #screen; #address; #changed;
  /** @type {AbortController | null} It aborts when the mesh gets the video back. */
  #playing = null;
  /** @type {InstanceType<NonNullable<typeof Hls>> | undefined} */
  #library;
  #shown = false; // it has had a picture since it took the video
  #timer = 0;
  #lostAt = Infinity; #steadyAt = Infinity; #returnedAt = -Infinity;
  #trial = SHORTEST_TRIAL;
  #retryAt = 0; // or 0 if it has not failed since the mesh had a picture
  #refused = false; // the viewer has lacked a ticket since then, and been given none

  /**
   * @param {import("./screen.js").Screen} screen
   * @param {() => string} address
   * @param {() => void} changed
   */
  constructor(screen, address, changed) {
    this.#screen = screen;
    this.#address = address;
    this.#changed = changed;
  }

  /** Whether it has the video. */
  get active() {
    return Boolean(this.#playing);
  }

  // skipped is told of each segment that the mesh lacks.
  skipped() {
    this.#steadyAt = Infinity;
  }

  // admitted is told when the site has given a ticket.
  admitted() {
    this.#refused = false;
  }

  /**
   * review takes the video or gives it back, and returns what the viewer is told.
   * @param {Said} said of the mesh
   * @param {boolean} watching whether the viewer wants the live picture
   * @returns {Said}
   */
  review(said, watching) {
    const time = now(), lost = LOST.includes(said.label), steady = watching && !said.heading;
    this.#lostAt = lost ? Math.min(this.#lostAt, time) : Infinity;
    this.#steadyAt = steady ? Math.min(this.#steadyAt, time) : Infinity;
    this.#refused = said.state === "no_ticket" || (this.#refused && !steady);
    if (steady) this.#retryAt = 0;

    const recovered = time - this.#steadyAt >= (this.#shown ? this.#trial : 0);
    if (this.active && recovered) this.#returnedAt = time;
    if (recovered || this.#refused || NOTHING_ON.includes(said.label)) this.stop();

    const needed = lost && !this.#refused && this.#address() && canPlay();
    if (needed && !playsHLS(this.#screen.video) && !globalThis.Hls?.isSupported()) return { ...said, advice: `${said.advice} This browser cannot play the backup stream.` };
    if (needed && watching && !this.active && time >= this.#retryAt && (said.obstacle || time - this.#lostAt >= DOUBT)) this.#start();
    return this.#describe(said, watching);
  }

  // catchUp returns to the live picture, which a pause has left behind.
  catchUp() {
    if (this.active && this.#screen.video.paused) this.#open();
  }

  stop() {
    if (!this.active) return;
    this.#close();
    [this.#playing, this.#shown] = [null, false];
    this.#screen.video.removeAttribute("src");
    this.#screen.video.load();
    this.#screen.lend(false);
  }

  // retarget takes up another address.
  retarget() {
    this.#retryAt = 0;
    if (!this.active) return;
    this.stop();
    this.#changed();
  }

  // clear forgets the broadcast.
  clear() {
    this.stop();
    [this.#lostAt, this.#returnedAt, this.#retryAt, this.#refused] = [Infinity, -Infinity, 0, false];
  }

  /**
   * Once it has failed, another try is not worth a word until it has a picture.
   * @param {Said} said
   * @param {boolean} watching
   * @returns {Said}
   */
  #describe(said, watching) {
    const own = { ...said, obstacle: "", reason: "", heading: "", advice: "" };
    if (this.#shown) return { ...own, state: "fallback", label: watching ? "Backup" : "Paused" };
    if (!this.active || this.#retryAt || !watching) return said;
    return { ...own, state: "joining", reason: "fallback", label: "Joining", heading: "Switching to the backup stream", advice: "The picture will follow in a few seconds." };
  }

  #start() {
    const again = now() - this.#returnedAt < LONGEST_TRIAL;
    if (!this.#retryAt) this.#trial = again ? Math.min(2 * this.#trial, LONGEST_TRIAL) : SHORTEST_TRIAL;
    this.#screen.lend(true);
    this.#open();
  }

  #open() {
    this.#close();
    const screen = this.#screen, { video } = screen, { signal } = (this.#playing = new AbortController());
    /** @type {(type: string, listener: () => unknown) => void} */
    const on = (type, listener) => video.addEventListener(type, listener, { signal });
    on("playing", () => (([this.#shown, screen.autoplay] = [true, true]), this.#changed()));
    on("pause", () => video.error || video.ended || (screen.autoplay = false));
    on("error", () => this.#fail(RETRY));
    on("ended", () => this.#fail(Infinity)); // it would begin again
    if (playsHLS(video) || !globalThis.Hls) {
      video.src = this.#address();
    } else {
      this.#library = new globalThis.Hls();
      this.#library.on("hlsError", (_, { fatal }) => fatal && setTimeout(() => signal.aborted || this.#fail(RETRY)));
      this.#library.loadSource(this.#address());
      this.#library.attachMedia(video);
    }
    screen.start();
    this.#watch(0, now());
  }

  /**
   * A browser's own player may stop for good with no error.
   * @param {number} position
   * @param {number} movedAt
   */
  #watch(position, movedAt) {
    const { video: { currentTime }, autoplay } = this.#screen;
    if (currentTime !== position || !autoplay) movedAt = now();
    if (now() - movedAt >= STALL) return this.#fail(RETRY);
    this.#timer = setTimeout(() => this.#watch(currentTime, movedAt), 1000);
  }

  /** @param {number} wait before the next try */
  #fail(wait) {
    this.#retryAt = now() + wait;
    this.stop();
    this.#changed();
  }

  #close() {
    clearTimeout(this.#timer);
    this.#playing?.abort();
    this.#library?.destroy();
    this.#library = undefined;
  }
}
