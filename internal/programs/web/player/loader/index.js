// Mesh: carries the video of somebody else's player between viewers. ../layermesh-loader.d.ts says what each member does.
//
//   hls.js, shaka.js, videojs.js  turn a player's request into an errand, and the answer back
//   guard.js                      a whole file in time, or the player's own request
//   carrier.js                    which files to wait for, and in which swarm
//   stock.js                      for how long the player can wait
//   swarm.js                      the peer in one swarm, whose ranges go by the player's own loader
//   list.js                       the signed list of tracks, and the rollout
//   line.js                       what the player is told of its bandwidth

import { canJoin, download, instantiate } from "../core.js";
import { asError } from "../errors.js";
import { Strain } from "../strain.js";
import { askForTicket } from "../tickets.js";
import { setTimeout, startWorker } from "../timers.js";
import { Bar } from "./bar.js";
import { Carrier } from "./carrier.js";
import { attachHls } from "./hls.js";
import { List } from "./list.js";
import { attachShaka } from "./shaka.js";
import { COMFORTABLE, inHand } from "./stock.js";
import { Unsupported } from "./version.js";
import { attachVideojs } from "./videojs.js";

/** @type {Partial<Record<LoaderState, string>>} What a developer is told, once. */
const NOTES = {
  low_latency: "low-latency parts are not shared, so this player loads all from its CDN. To share, turn its low-latency mode off.",
  differs: "the CDN gives this viewer other bytes than the origin signed, or another ETag, so it loads them all from the CDN.",
  no_ranges: "the CDN ignores or refuses range requests, so the mesh can save nothing. It must answer them with status 206, and allow the Range header by CORS.",
  short_buffer: "this player keeps too little in its buffer to wait for the mesh. Have it stay three segments behind live, and at least 5 s.",
  no_etag: "this page cannot read the CDN's ETag, by which it tells that a shared file is its own. The CDN must send Access-Control-Expose-Headers: ETag.",
};

export class Mesh extends EventTarget {
  #options; #bar; #carrier;
  #ended = new AbortController();
  #list = new List(() => this.#review());
  #strain = new Strain();
  /** @type {import("../layermesh-loader.js").Sharing} */
  #sharing = "ask";
  /** @type {LoaderState | undefined} */
  #final;
  /** @type {LoaderState} */
  #said = "idle";
  #notes = { ...NOTES };
  #started = false;
  #loaded = () => {};
  /** @type {(() => void) | undefined} */
  #detach;
  /** @type {{ video: HTMLMediaElement, frame: Element, watching: AbortController } | undefined} */
  #screen;

  /** @type {Depot} */
  #depot = {
    take: (errand) => {
      if (this.#final) return;
      this.#watch(errand);
      return this.#carrier.take(errand);
    },
    givesUp: (errand, onRange) => this.#carrier.givesUp(errand, onRange),
    loaded: (errand, receipt) => {
      if (this.#final) return;
      this.#carrier.loaded(errand, receipt);
      this.#loaded();
    },
    // It is put off, so that nothing that goes wrong in leaving can come between the player and its request.
    fail: (error) => queueMicrotask(() => this.#final || this.#fail(error)),
    destroy: () => this.destroy(),
  };

  /** @param {LoaderOptions} options */
  constructor(options) {
    super();
    if (typeof options?.link !== "string") throw new TypeError("a Mesh needs the link that the origin printed, as in new Mesh({ link })");
    this.#options = options;
    this.#carrier = new Carrier(this.#list, () => this.#upload);
    this.#bar = new Bar(options.bar, () => queueMicrotask(() => (this.#limit(), this.dispatchEvent(new Event("sharing")))), this.#ended.signal);
    this.sharing = options.sharing ?? "ask";
    // A peer that has left cannot return, so a page that comes back joins afresh.
    addEventListener("pagehide", () => this.#carrier.reset(), { signal: this.#ended.signal });
  }

  /** @param {object} hls */
  attachHls(hls) { this.#attach(() => attachHls(hls, this.#depot)); }
  /** @type {(player: object, shaka?: object, plugin?: unknown) => void} */
  attachShaka(player, shaka = Reflect.get(globalThis, "shaka"), plugin) { this.#attach(() => attachShaka(player, this.#depot, shaka, plugin)); }
  /** @param {object} player */
  attachVideojs(player) { this.#attach(() => attachVideojs(player, this.#depot)); }

  get sharing() { return this.#sharing; }
  set sharing(answer) { this.#bar.consent.siteAnswers(`${(this.#sharing = answer ?? "ask")}`); }
  get uploadLimit() { return this.#bar.consent.limit; }
  get #upload() { return this.#strain.allows(this.#bar.consent.upload); }

  /** @returns {LoaderState} */
  get state() {
    const { included } = this.#list, { state } = this.#carrier;
    if (this.#final || state === "low_latency") return this.#final ?? state;
    return included === false ? "left_out" : this.#started && !included ? "no_list" : state;
  }

  /** @returns {LoaderStats} */
  stats() {
    return { state: this.state, ...this.#carrier.stats() };
  }

  destroy() {
    this.#end("destroyed");
  }

  /** @param {() => () => void} attach */
  #attach(attach) {
    if (this.#detach || this.#final === "destroyed") throw new Error("a Mesh serves one player; make another");
    try {
      this.#detach = attach();
    } catch (error) {
      if (!(error instanceof Unsupported)) throw error;
      this.#fail(error, "unsupported");
    }
  }

  /** @param {Errand} errand */
  #watch({ video, frame, prompt }) {
    if (video && video !== this.#screen?.video) {
      this.#screen?.watching.abort();
      const watching = new AbortController(), { signal } = watching;
      this.#screen = { video, frame: frame ?? video, watching };
      video.addEventListener("emptied", () => this.#carrier.reset(), { signal });
      video.addEventListener("seeking", () => this.#carrier.moved(), { signal });
      video.addEventListener("waiting", () => video.seeking || !video.played.length || (this.#carrier.stock.stalled() && this.#strained("late")), { signal });
    }
    if (!this.#started && !prompt && video?.played.length && inHand(video) >= COMFORTABLE) this.#start();
    queueMicrotask(() => this.#review());
  }

  #start() {
    const { signal } = this.#ended, { link, ticketUrl, getTicket } = this.#options;
    this.#started = true;
    if (!canJoin() || !globalThis.RTCPeerConnection) return this.#fail(new Error("this browser has no WebAssembly or WebRTC"), "unsupported");
    /** @type {import("../core.js").Owner} */
    const owner = {
      upload: () => this.#upload, delayed() {}, stopped: (error) => this.#fail(error),
      ticket: (request, linked) => askForTicket({ getTicket, getAttribute: () => ticketUrl ?? null }, request, linked),
    };
    const start = async (/** @type {string} */ link, /** @type {number} */ segment) => {
      // The line is idle just after a file.
      do await new Promise((resolve) => (this.#loaded = () => resolve(null)));
      while (!this.#carrier.affordsPeer(segment));
      startWorker();
      return /** @type {Promise<GoLoader>} */ ((await instantiate(await download(() => {}, owner, signal), owner, signal))({ link }));
    };
    this.#list.follow(link, start, this.#carrier, signal).catch((error) => signal.aborted || this.#fail(error));
    this.#everySecond();
  }

  #everySecond() {
    if (this.#final) return;
    const due = performance.now() + 1000;
    setTimeout(() => {
      this.#carrier.stock.paused(performance.now() - due);
      this.#everySecond();
    }, 1000);
    this.#carrier.everySecond();
    this.#strained("");
    this.#bar.consent.everySecond({ ...this.#carrier.stats(), fromRelay: 0 });
    this.#review();
  }

  /** @param {"late" | ""} reason */
  #strained(reason) {
    if (this.#strain.note({ reason }, this.#bar.consent.upload)) this.#limit();
  }

  #limit() {
    this.#carrier.swarm?.setUpload(this.#upload);
    if (this.state === "low_limit") this.#carrier.moved();
  }

  #review() {
    if (this.#list.included === false && this.#carrier.swarm) this.#carrier.leave("idle");
    const { state } = this, note = this.#notes[state];
    // It stays between swarms, so that the page does not jump.
    if (this.#carrier.swarm) this.#bar.show(this.#screen?.frame);
    else if (["left_out", "no_etag", "low_latency"].includes(state)) this.#bar.hide();
    if (state === this.#said) return;
    if (note) console.warn(`layermesh: ${note}`);
    [this.#said, this.#notes[state]] = [state, ""];
    this.dispatchEvent(new Event("state"));
  }

  /** @type {(error: unknown, state?: LoaderState) => void} */
  #fail(error, state = error instanceof URIError ? "bad_link" : "failed") {
    console.error(`layermesh: ${asError(error).message}`);
    this.#end(state);
  }

  /** @param {LoaderState} state */
  #end(state) {
    if (this.#final !== "destroyed") this.#final = state;
    this.#carrier.leave(state);
    this.#ended.abort();
    this.#screen?.watching.abort();
    if (state === "destroyed") this.#detach = void this.#detach?.();
    this.#review();
  }
}
