// Decides which of a player's files to ask the mesh for, and which swarm to be in.

import { now } from "../timers.js";
import { Line } from "./line.js";
import { Stock } from "./stock.js";
import { Swarm } from "./swarm.js";

// Times are in ms.
// A swarm is joined once the player has asked for so many of its files in a row, since it may only be passing through.
const SETTLED = 2;
// The mesh brings later files while the player waits for a range of this one. So joining needs a line of ROOM times the rendition's rate.
// It leaves if the line is under LEAST_ROOM times that: as the mesh finds it, or as a request does that takes SLOW of a segment.
const ROOM = 2, SLOW = 0.5, LEAST_ROOM = 1.5;
// The peer is downloaded only by a line of so many bytes a ms, on which it takes about 3 s. A slower one would starve the player meanwhile.
const LEAST_LINE = 400;
// Until the peer can tell them apart, a file of under this share of the largest is taken for sound.
const SOUND = 0.25;
// It leaves once the mesh has brought so many segments, and for at least LEAST_WASTE, with none of use. A swarm that is silent costs nothing.
const WASTED = 5, LEAST_WASTE = 10_000;
// It then stays out for FIRST_REST, and twice as long each time, up to LONGEST_REST.
const FIRST_REST = 4000, LONGEST_REST = 300_000;
// The list may be out of date if a swarm has given no parent for so long, or if it has named none of the player's files.
const LOST = 15_000;
// A full mesh says nothing of the CDN's speed. So below the best rendition, one file in so many comes whole from there.
const SAMPLE = 30;
// The CDN is taken to refuse ranges once so many in a row have failed, though the whole file then came.
const REFUSALS = 3;
// Names are short, so the sound or an advert may have the same. Another folder is tried only after so many files with none from a proven one.
const STRAYS = 3;

const time = () => 1000 * now();

/** @param {string} url */
const folderOf = (url) => url.replace(/[^/?#]*([?#].*)?$/, "");

export class Carrier {
  /** @type {LoaderState} */
  state = "idle";
  /** @type {Swarm | undefined} */
  swarm;
  #counts = { played: 0, fromMesh: 0, fromCdn: 0, requests: 0, fromPeers: 0, fromOrigin: 0, served: 0, sent: 0 };
  #line = new Line();
  stock = new Stock();
  #largest = 0; #latest = 0; // sizes of files
  #list; #upload;
  #run = { link: "", files: SETTLED, rate: 0, segment: 0 }; // of the player's latest files. It has had several before there is a peer
  #useful = { at: 0, received: 0 }; #parented = 0;
  #asked = { any: 0, found: 0 };
  #rest = FIRST_REST; #restUntil = 0;
  #unsampled = 0; #refusals = 0; #strays = STRAYS;
  #proven = "";
  /** @type {{ swarm: Swarm, rate: number } | undefined} One that was left for a narrow line, and that line's former rate, until a file has had it to itself. */
  #suspect;
  #tagged = true; // the latest file had an ETag, without which none can be unlocked
  /** @type {Map<string, LoaderState>} Folders that the mesh is of no use for, and why. */
  #barred = new Map();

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

  get lost() {
    return this.swarm ? time() - this.#parented > LOST : this.#asked.any - this.#asked.found > LOST;
  }

  /** @param {Errand} errand */
  #find({ url, span }) {
    return this.#list.core?.find(new URL(url, document.baseURI).href, span?.from ?? -1);
  }

  /** @type {Depot["take"]} */
  take(errand) {
    const found = this.#list.included && this.#find(errand), folder = folderOf(errand.url), barred = this.#barred.get(folder);
    this.#asked = { any: time(), found: found || errand.prompt ? time() : this.#asked.found };
    if (errand.prompt) return void ((this.#run.files = 0), this.leave("low_latency"));
    this.#mindBuffer(errand);
    if (found && barred && !this.swarm) this.state = barred;
    if (!found || barred) return;
    this.#strays = folder === this.#proven ? 0 : this.#strays + 1;
    this.#follow(found);
    const { swarm } = this;
    if (!swarm && this.#suspect) return this.#carry(this.#suspect.swarm, found, errand, false);
    if (swarm) return this.#carry(swarm, found, errand, swarm.link === found.link && (folder === this.#proven || this.#strays >= STRAYS));
  }

  // On a busy computer, the mesh may be why a player is losing ground.
  /** @param {Errand} errand */
  #mindBuffer(errand) {
    this.stock.note(errand);
    if (this.swarm && this.stock.losing) this.#stayOut("idle");
    if (!this.swarm && this.stock.neverReady) this.state = "short_buffer";
  }

  /** @type {Depot["loaded"]} */
  loaded(errand, bytes, receipt) {
    const found = this.#find(errand);
    this.#largest = Math.max(this.#largest, bytes);
    if (errand.prompt || !(this.#list.core ? found : bytes >= SOUND * this.#largest)) return;
    this.#line.measure((this.#latest = bytes), bytes, receipt);
    this.#tagged = Boolean(receipt.etag);
    if (found) this.#count(bytes, 0, [bytes]);
  }

  /**
   * affordsPeer reports whether the line has room for its download, and then for the mesh.
   * @param {number} segment in ms
   */
  affordsPeer(segment) {
    this.stock.segment = segment;
    const obstacle = this.#obstacle(Math.max(LEAST_LINE, (ROOM * this.#latest) / segment));
    if (this.state !== "low_latency") this.state = obstacle ?? "idle";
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

  /** @type {(played: number, fromMesh: number, requests: number[]) => void} */
  #count(played, fromMesh, requests) {
    const counts = this.#counts;
    counts.played += played;
    counts.fromMesh += fromMesh;
    counts.requests += requests.length;
    for (const bytes of requests) counts.fromCdn += bytes;
  }

  // follow keeps the viewer in the swarm of the player's rendition.
  /** @param {Found} found */
  #follow(found) {
    const { link, rate, segment } = found, { core } = this.#list;
    this.#run = { link, rate, segment, files: link === (this.#run.link || link) ? this.#run.files + 1 : 1 };
    this.stock.segment = segment;
    if (this.#run.files < SETTLED || this.swarm?.link === link || !core) return;
    if (this.swarm) this.leave("joining");
    if (time() < this.#restUntil) return;
    const obstacle = this.#obstacle(ROOM * rate);
    if (obstacle) return void (this.state = obstacle);
    this.swarm = new Swarm(core, found, this.#upload(), (head) => this.#list.hear(head));
    [this.state, this.#useful, this.#parented, this.#unsampled] = ["joining", { at: time(), received: 0 }, time(), 0];
  }

  /**
   * @template R
   * @param {Swarm} swarm
   * @param {Found} found
   * @param {Errand<R>} errand
   * @param {boolean} hopeful
   * @returns {Promise<Got<R>>}
   */
  async #carry(swarm, { name, top, rate, segment }, errand, hopeful) {
    const sample = hopeful && !top && ++this.#unsampled >= SAMPLE;
    /** @type {import("./swarm.js").Wait} */
    let wait = { verdict: "not_carried", fromMesh: 0, ranges: [] };
    if (hopeful && !sample && !swarm.awaits(name)) wait = await this.#wait(swarm, name, errand);
    errand.signal.throwIfAborted();
    if (wait.timeout && !wait.file) throw wait.timeout;
    const gots = /** @type {(Got<R> & { beside: number })[]} */ (wait.ranges);
    if (hopeful && swarm === this.swarm) this.#judge(swarm, wait.verdict, folderOf(errand.url));
    let suspected = 0;
    if (!wait.file || !gots.length) {
      [suspected, this.#suspect] = [this.#suspect?.rate ?? 0, undefined];
      gots.push(await swarm.get(errand, undefined, errand.signal));
    }

    const bytes = wait.file ?? gots[gots.length - 1].bytes, longest = gots.reduce((a, b) => (b.bytes.length >= a.bytes.length ? b : a));
    // CORS often hides a CDN's answer that a range begins beyond the end of its file.
    if (bytes.length <= (wait.failedAt ?? -1)) this.#bar(folderOf(errand.url), "differs");
    else if (wait.verdict === "unanswered" && ++this.#refusals >= REFUSALS) this.#bar(folderOf(errand.url), "no_ranges");
    if (longest.bytes.length >= bytes.length) this.#unsampled = 0;
    this.#count(bytes.length, wait.fromMesh, gots.map((got) => got.bytes.length));
    const was = this.#line.rate, signs = gots.map((got) => this.#line.judge(got, SLOW * segment, LEAST_ROOM * rate, bytes.length));
    if (signs.includes("fallen")) {
      if (swarm === this.swarm) this.#giveWay(was);
      // One slow request may be only a pause of the page's, so the player is left to weigh that.
      return { ...longest, bytes, ms: bytes.length / this.#line.rate, fallen: suspected && Math.max(suspected / this.#line.rate, 1) };
    }
    // With no mesh, it would have had the file before the CDN was late.
    return { ...longest, bytes, wait: signs.includes("late") ? this.#line.wait : longest.wait, ms: this.#line.measure(bytes.length, longest.bytes.length, longest, longest.beside) };
  }

  /** @type {(swarm: Swarm, name: string, errand: Errand) => ReturnType<Swarm["want"]>} */
  #wait(swarm, name, errand) {
    return this.stock.spend(errand, (left) => swarm.want(name, errand, () => (queueMicrotask(() => this.#mindLine()), left())));
  }

  /** @type {(swarm: Swarm, verdict: Verdict, folder: string) => void} */
  #judge(swarm, verdict, folder) {
    if (verdict === "differs" || verdict === "no_ranges") return this.#bar(folder, verdict);
    if (verdict !== "whole") return;
    [this.state, this.#proven, this.#strays, this.#refusals] = ["carrying", folder, 0, 0];
    [this.#useful, this.#rest] = [{ at: time(), received: swarm.received }, FIRST_REST];
  }

  /** @type {(folder: string, why: LoaderState) => void} */
  #bar(folder, why) {
    this.#barred.set(folder, why);
    this.#stayOut(why);
  }

  /** @param {LoaderState} why */
  #stayOut(why) {
    this.leave(why);
    [this.#restUntil, this.#rest] = [time() + this.#rest * (1 + Math.random()), Math.min(2 * this.#rest, LONGEST_REST)];
  }

  // The mesh finds a line full seconds before a request would, and its traffic would starve that request.
  #mindLine() {
    const download = this.swarm?.stats().download;
    if (download && download < LEAST_ROOM * this.#run.rate) this.#giveWay(this.#line.rate);
  }

  /** @param {number} rate that the line had */
  #giveWay(rate) {
    this.#suspect = this.swarm && { swarm: this.swarm, rate };
    this.#stayOut("narrow");
  }

  everySecond() {
    this.#mindLine();
    const { swarm } = this, { rate, segment } = this.#run, upload = this.#upload();
    if (!swarm) return;
    const { parents, leastUpload, refused } = swarm.stats();
    if (parents) this.#parented = time();
    if (refused) this.state = "no_ticket";
    else if (this.state !== "carrying" || time() - this.#useful.at > WASTED * segment) this.state = "joining";
    // A browser acknowledges whatever it receives, so only leaving keeps to such a limit.
    if (upload > 0 && upload < leastUpload) return this.#stayOut("low_limit");
    if (time() - this.#useful.at > LEAST_WASTE && swarm.received - this.#useful.received > WASTED * rate * segment) this.#stayOut("resting");
  }

  // The viewer may be back at live.
  moved() {
    this.stock.moved();
    [this.#rest, this.#restUntil] = [FIRST_REST, 0];
  }

  // The player has another source, or none.
  reset() {
    this.leave("idle");
    this.moved();
    [this.#proven, this.#strays, this.#refusals, this.#run.files] = ["", STRAYS, 0, 0];
  }

  /** @param {LoaderState} why */
  leave(why) {
    this.swarm?.leave();
    const { fromPeers, fromOrigin, served, sent } = this.stats();
    Object.assign(this.#counts, { fromPeers, fromOrigin, served, sent });
    [this.swarm, this.state] = [undefined, why];
  }
}
