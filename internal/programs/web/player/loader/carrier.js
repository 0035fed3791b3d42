// Decides which of a player's files to ask the mesh for, and which swarm to be in.

import { Backoff, time } from "./backoff.js";
import { folderOf, Folders } from "./folders.js";
import { Line } from "./line.js";
import { Stock } from "./stock.js";
import { Swarm } from "./swarm.js";

// Times are in ms.
// A swarm is joined once the player has asked for so many of its files in a row, since it may only be passing through.
const SETTLED = 2;
// A rendition's rate is that of its latest files, of which there are so many.
const RATED = 5;
// The mesh brings later files while the player waits for a range of this one. So joining needs a line of ROOM times the rendition's rate.
// It leaves if the line is under LEAST_ROOM times that: as the mesh finds it, or as a request does that takes SLOW of a segment.
const ROOM = 2, SLOW = 0.5, LEAST_ROOM = 1.5;
// The peer is downloaded only by a line of so many bytes a ms, on which it takes about 3 s. A slower one would starve the player meanwhile.
const LEAST_LINE = 400;
// It leaves once the mesh has brought so many segments, and for at least LEAST_WASTE, with none of use. A swarm that is silent costs nothing.
// A player that is asking may only be behind the mesh, and has as long as the peer keeps a file.
const WASTED = 5, LEAST_WASTE = 10_000, KEPT = 30_000;
// After it has left, for any cause, it stays out for between these.
const FIRST_REST = 4000, LONGEST_REST = 300_000;
// The list may be out of date once the player has asked for files for so long, and the list or the swarm has known none of them.
const LOST = 15_000;
// A full mesh says nothing of the CDN's speed. So while the player is told of less than AMPLE times its best rendition's rate,
// a file comes whole from there after each UNSAMPLED of video, and each does while the line is rising.
const AMPLE = 1.5, UNSAMPLED = 6000;
// A player's own average follows a fallen line within so many files. It is hurried only if it cannot afford those.
const AVERAGED = 3;
// The CDN is taken to refuse ranges once so many in a row have failed, though the whole file then came. As many silent ones mean a slow line.
const REFUSALS = 3;

export class Carrier {
  /** @type {LoaderState} */
  #state = "idle";
  /** @type {LoaderState | undefined} A fault of the CDN's, until the mesh has been of use again. */
  #fault;
  /** @type {Swarm | undefined} */
  swarm;
  stock = new Stock();
  #list; #upload;
  #counts = { played: 0, fromMesh: 0, fromCdn: 0, requests: 0, fromPeers: 0, fromOrigin: 0, served: 0, sent: 0 };
  #line = new Line();
  #folders = new Folders();
  #rest = new Backoff(FIRST_REST, LONGEST_REST);
  #run = { link: "", files: SETTLED }; // of the player's latest files. It has had several before there is a peer
  /** @type {number[]} Of those. */
  #sizes = [];
  #useful = { at: 0, received: 0 };
  #asked = { any: 0, known: 0 }; // when the player last asked for a file, and for one that gave no cause to doubt the list
  #unsampled = 0; // files
  #refusals = 0; #silences = 0;
  #formerRate = 0; // the line's, if a swarm has been left as too much for it, until a file has had it to itself
  #tagged = true; // the latest file had an ETag, without which none can be unlocked
  /** @type {WeakMap<Errand, number>} Where in its file a range began that failed. */
  #failedAt = new WeakMap();

  /**
   * @param {import("./list.js").List} list
   * @param {() => number} upload
   */
  constructor(list, upload) {
    this.#list = list;
    this.#upload = upload;
  }

  stats() {
    const { parents = 0, children = 0, ...now } = this.swarm?.stats() ?? {}, counts = { ...this.#counts };
    for (const [name, n] of Object.entries(now)) if (name in counts) counts[/** @type {keyof typeof counts} */ (name)] += Number(n);
    return { ...counts, parents, children, track: this.swarm?.track ?? "" };
  }

  // While it is only trying again, it has no better news.
  get state() {
    return this.#fault && ["joining", "carrying"].includes(this.#state) ? this.#fault : this.#state;
  }

  get lost() {
    return this.#asked.any - this.#asked.known > LOST;
  }

  // rate is the rendition's, in bytes a ms.
  get #rate() {
    return this.#sizes.reduce((sum, size) => sum + size / this.#sizes.length, 0) / this.stock.segment;
  }

  /** @param {Errand} errand */
  #find({ url, span }) {
    return this.#list.core?.find(new URL(url, document.baseURI).href, span?.from ?? -1);
  }

  /** @type {Depot["take"]} */
  take(errand) {
    const found = this.#list.included && this.#find(errand);
    this.#asked.any = time();
    if (errand.prompt || !this.#list.core || (found && !this.swarm)) this.#asked.known = time();
    if (errand.prompt) {
      this.#run.files = 0;
      return void this.leave("low_latency");
    }
    this.#mindBuffer(errand);
    if (!found) return;
    const folder = folderOf(errand.url, found);
    if (this.#folders.isBarred(folder)) {
      if (!this.swarm) this.#state = "differs";
      return;
    }
    const hopeful = this.#folders.isHopeful(folder);
    this.#follow(found);
    const { swarm } = this;
    if (!swarm || this.stock.left(errand) <= 0) return;
    const asks = hopeful && swarm.link === found.link && !swarm.awaits(found.name);
    return this.#carry(swarm, found, errand, asks && !this.#wantsSample(errand));
  }

  /** @param {Errand} errand */
  #wantsSample({ best = 0 }) {
    const due = ++this.#unsampled * this.stock.segment > UNSAMPLED;
    return (due || this.#line.rising) && this.#line.told < AMPLE * best;
  }

  // On a busy computer, the mesh may be why a player is losing ground.
  /** @param {Errand} errand */
  #mindBuffer(errand) {
    this.stock.note(errand);
    if (this.swarm && this.stock.losing) this.#stayOut("idle");
    if (!this.swarm && this.stock.neverReady) this.#state = "short_buffer";
  }

  /** @type {Depot["givesUp"]} */
  givesUp(errand, onRange) {
    if (!onRange && this.stock.left(errand) >= 0) return false;
    if (this.swarm && (!onRange || ++this.#silences >= REFUSALS)) this.#stayOut(onRange ? "narrow" : "idle");
    return true;
  }

  /** @type {Depot["loaded"]} */
  loaded(errand, receipt) {
    const found = this.#find(errand), { size } = receipt;
    if (errand.prompt) return;
    this.stock.received();
    if (this.#list.core && !found) return;
    this.#tagged = Boolean(receipt.etag);
    this.#noteSize(size);
    const falseAlarm = this.#formerRate > 0 && size > ROOM * this.#rate * (receipt.wait + receipt.ms - this.#line.wait);
    this.#mindFall(errand, receipt);
    if (this.swarm) this.stock.cdnWasLate(receipt.wait - this.#line.wait);
    this.#line.measure(size, size, receipt);
    if (!found) return;
    this.#counts.played += size;
    this.#countRequest(size);
    // A hiccup can pass for a full line. If the next file has shown that, the viewer is back in time for the one after.
    if (falseAlarm && this.#list.included && found.link === this.#run.link) {
      this.#rest.excuse();
      this.#join(found);
    }
    const failedAt = this.#failedAt.get(errand);
    if (failedAt === undefined) return;
    // CORS often hides a CDN's answer that a range begins beyond the end of its file.
    if (size <= failedAt) this.#bar(folderOf(errand.url, found), true);
    else if (++this.#refusals >= REFUSALS) this.#stayOut("no_ranges");
  }

  // One slow request may be only a pause of the page's, so the player is hurried only at the second sign.
  /** @type {Depot["loaded"]} */
  #mindFall(errand, receipt) {
    const former = this.#formerRate, { size } = receipt;
    this.#formerRate = 0;
    if (!former || this.#judgeLine(size, size, receipt, 0) !== "fallen") return;
    if (this.stock.spare(errand) > (AVERAGED * size) / this.#line.rate) return;
    errand.slowed(this.#line.rate, Math.max(former / this.#line.rate, 1), size);
  }

  /** @type {(size: number, bytes: number, timing: Timing, beside: number) => ReturnType<Line["judge"]>} */
  #judgeLine(size, bytes, { wait, ms }, beside) {
    return this.#line.judge({ bytes, beside, wait, ms }, SLOW * this.stock.segment, LEAST_ROOM * this.#rate, size);
  }

  /**
   * affordsPeer reports whether the line has room for its download, and then for the mesh.
   * @param {number} segment in ms
   */
  affordsPeer(segment) {
    this.stock.segment = segment;
    const obstacle = this.#obstacle(Math.max(LEAST_LINE, ROOM * this.#rate));
    if (this.#state !== "low_latency") this.#state = obstacle ?? "idle";
    return !obstacle;
  }

  /**
   * @param {number} rate that the line must have
   * @returns {LoaderState | undefined}
   */
  #obstacle(rate) {
    if (!this.#tagged) return "no_etag";
    if (this.#line.rate < rate) return "narrow";
    if (!this.stock.ready) return this.stock.neverReady ? "short_buffer" : "idle";
  }

  /** @param {number} size */
  #noteSize(size) {
    this.#sizes = [...this.#sizes, size].slice(-RATED);
  }

  /** @param {number} bytes */
  #countRequest(bytes) {
    this.#counts.requests++;
    this.#counts.fromCdn += bytes;
  }

  // follow keeps the viewer in the swarm of the player's rendition.
  /** @param {Found} found */
  #follow(found) {
    const { link, segment } = found;
    const same = link === (this.#run.link || link);
    this.#run = { link, files: same ? this.#run.files + 1 : 1 };
    this.stock.segment = segment;
    if (!same) this.#sizes = [];
    this.#join(found);
  }

  /** @param {Found} found */
  #join(found) {
    const { core } = this.#list;
    if (this.#run.files < SETTLED || this.swarm?.link === found.link || !core) return;
    if (this.swarm) this.leave("joining");
    if (this.#rest.serving || !this.#sizes.length) return;
    const obstacle = this.#obstacle(ROOM * this.#rate);
    if (obstacle) return void (this.#state = obstacle);
    this.swarm = new Swarm(core, found, this.#upload(), (head) => this.#list.hear(head));
    this.#state = "joining";
    this.#useful = { at: time(), received: 0 };
    this.#asked.known = time();
    this.#unsampled = 0;
  }

  /**
   * carry gives nothing if the player is to load the file by itself.
   * @template R
   * @param {Swarm} swarm
   * @param {Found} found
   * @param {Errand<R>} errand
   * @param {boolean} asks whether to ask the mesh
   * @returns {Promise<Got<R> | undefined>}
   */
  async #carry(swarm, found, errand, asks) {
    /** @type {import("./swarm.js").Wait} */
    let wait = { verdict: "not_carried", fromMesh: 0, ranges: [] };
    if (asks) wait = await this.#wait(swarm, found.name, errand);
    const answers = /** @type {(Got<R> & { beside: number })[]} */ (wait.ranges);
    for (const { bytes } of answers) this.#countRequest(bytes.length);
    if (errand.signal.aborted) return;
    if (swarm === this.swarm) this.#judge(swarm, wait, folderOf(errand.url, found));
    if (wait.failedAt !== undefined) this.#failedAt.set(errand, wait.failedAt);
    if (wait.file) return { ...this.#handOver(swarm, wait.file, wait.fromMesh, answers), signed: true };
    if (swarm !== this.swarm || wait.verdict !== "not_carried") return;
    // The player would take the mesh's traffic for a slow line, so even a whole file is timed here.
    const whole = await swarm.get(errand, undefined, errand.signal).catch(() => {});
    if (!whole) return;
    this.#countRequest(whole.bytes.length);
    return this.#handOver(swarm, whole.bytes, 0, [whole]);
  }

  /**
   * handOver counts a file, and works out how long it would have taken from the CDN.
   * @template R
   * @param {Swarm} swarm
   * @param {Bytes} bytes
   * @param {number} fromMesh
   * @param {(Got<R> & { beside: number })[]} answers
   * @returns {Got<R>}
   */
  #handOver(swarm, bytes, fromMesh, answers) {
    const size = bytes.length, line = this.#line, former = line.rate;
    const longest = answers.reduce((a, b) => (b.bytes.length >= a.bytes.length ? b : a));
    if (longest.bytes.length >= size) this.#unsampled = 0;
    this.#counts.played += size;
    this.#counts.fromMesh += fromMesh;
    if (fromMesh) {
      this.#rest.succeed();
      this.#fault = undefined;
    }
    this.stock.received();
    this.#noteSize(size);
    for (const { wait } of answers) this.stock.cdnWasLate(wait - line.wait);
    const signs = answers.map((got) => this.#judgeLine(size, got.bytes.length, got, got.beside));
    if (signs.includes("fallen")) {
      if (swarm === this.swarm) this.#giveWay(former);
      return { ...longest, bytes, ms: size / line.rate };
    }
    // With no mesh, it would have had the file before the CDN was late.
    const wait = signs.includes("late") ? line.wait : longest.wait;
    return { ...longest, bytes, wait, ms: line.measure(size, longest.bytes.length, longest, longest.beside) };
  }

  /** @type {(swarm: Swarm, name: string, errand: Errand) => ReturnType<Swarm["want"]>} */
  #wait(swarm, name, errand) {
    return this.stock.spend(() => swarm.want(name, errand, () => {
      queueMicrotask(() => this.#mindLine());
      return this.stock.left(errand);
    }));
  }

  /** @type {(swarm: Swarm, wait: import("./swarm.js").Wait, folder: string[]) => void} */
  #judge(swarm, { verdict, resized = false }, folder) {
    if (verdict === "differs") return this.#bar(folder, resized);
    if (verdict === "no_ranges") return this.#stayOut(verdict);
    if (verdict !== "whole") return;
    this.#state = "carrying";
    this.#folders.prove(folder);
    this.#refusals = this.#silences = 0;
    this.#useful = { at: time(), received: swarm.received };
    this.#asked.known = time();
  }

  /** @type {Folders["bar"]} */
  #bar(folder, resized) {
    this.#folders.bar(folder, resized);
    this.#stayOut("differs");
  }

  /** @param {LoaderState} why */
  #stayOut(why) {
    this.leave(why);
    this.#rest.fail();
    if (why === "no_ranges" || why === "differs") this.#fault = why;
  }

  // The mesh finds a line full seconds before a request would, and its traffic would starve that request.
  #mindLine() {
    const download = this.swarm?.stats().download;
    if (download && download < LEAST_ROOM * this.#rate) this.#giveWay(this.#line.rate);
  }

  /** @param {number} rate that the line had */
  #giveWay(rate) {
    this.#formerRate = rate;
    this.#stayOut("narrow");
  }

  everySecond() {
    this.#mindLine();
    const { swarm } = this, { segment } = this.stock, upload = this.#upload();
    if (!swarm) return;
    const { leastUpload, refused } = swarm.stats(), useless = time() - this.#useful.at;
    if (refused) this.#state = "no_ticket";
    else if (this.#state !== "carrying" || useless > WASTED * segment) this.#state = "joining";
    // A browser acknowledges whatever it receives, so only leaving keeps to such a limit.
    if (upload > 0 && upload < leastUpload) return this.#stayOut("low_limit");
    const asking = time() - this.#asked.any < WASTED * segment;
    const wasted = swarm.received - this.#useful.received > WASTED * this.#rate * segment;
    if (wasted && useless > (asking ? KEPT : LEAST_WASTE)) this.#stayOut("resting");
  }

  // The viewer may be back at live.
  moved() {
    this.stock.moved();
    this.#rest.forgive();
  }

  // The player has another source, or none.
  reset() {
    this.leave("idle");
    this.moved();
    this.#refusals = 0;
    this.#fault = undefined;
    this.#run.files = 0;
  }

  /** @param {LoaderState} why */
  leave(why) {
    this.swarm?.leave();
    const { fromPeers, fromOrigin, served, sent } = this.stats();
    Object.assign(this.#counts, { fromPeers, fromOrigin, served, sent });
    this.swarm = undefined;
    this.#state = why;
  }
}
