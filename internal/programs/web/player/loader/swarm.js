// The viewer's place in one rendition's swarm, and the files that it is waiting for there.

import { putOff } from "../core.js";
import { clearTimeout, setTimeout } from "../timers.js";
import { PARTIAL, UNSATISFIABLE } from "./ranges.js";

// A deadline moves if the viewer pauses or seeks, so the peer is told it every so many ms.
const TICK = 200;

/**
 * @typedef {object} Wait The end of one.
 * @property {Verdict} verdict
 * @property {Bytes} [file]
 * @property {number} fromMesh
 * @property {(Got & { beside: number })[]} ranges
 * @property {number} [failedAt] where in the file a range that failed began
 * @property {boolean} [resized] whether the CDN's file has another length than was signed
 * @typedef {{ errand: Errand, open: Map<number, AbortController>, so: Pick<Wait, "ranges" | "failedAt" | "resized">, end(wait: Partial<Wait>): void }} Wanted
 */

export class Swarm {
  /** @type {Map<string, Wanted>} By name. */
  #wanted = new Map();
  #left = new AbortController();
  #peer;
  #stats;

  /**
   * @param {GoLoader} core
   * @param {Found} found
   * @param {number} upload
   * @param {(head: Head) => void} posted
   */
  constructor(core, { track, link }, upload, posted) {
    const later = putOff(this.#left.signal);
    this.track = track;
    this.link = link;
    this.#peer = core.join(link, Math.min(upload, 0), {
      get: later((id, name, from, to, last) => this.#get(id, name, { from, to, open: last })),
      cancel: later((id) => this.#wanted.forEach(({ open }) => open.get(id)?.abort())),
      done: later((name, verdict, file, fromMesh) => this.#done(name, verdict, file, fromMesh)),
      posted: later(posted),
    });
    this.#peer.setUpload(upload);
    this.#stats = this.#peer.stats();
  }

  stats() {
    return this.#left.signal.aborted ? this.#stats : (this.#stats = this.#peer.stats());
  }

  get received() {
    const { fromPeers, fromOrigin } = this.stats();
    return fromPeers + fromOrigin;
  }

  /** @param {number} limit */
  setUpload(limit) {
    this.#peer.setUpload(limit);
  }

  /** @param {string} name */
  awaits(name) {
    return this.#wanted.has(name);
  }

  /**
   * get makes the player's own request, and notes what the mesh brought meanwhile.
   * @template R
   * @param {Errand<R>} errand
   * @param {Span | undefined} span
   * @param {AbortSignal} signal
   */
  async get(errand, span, signal) {
    const before = this.received, got = await errand.get(span, signal);
    return { ...got, beside: this.received - before };
  }

  /**
   * @param {string} name
   * @param {Errand} errand
   * @param {() => number} left how many ms the player can still wait
   * @returns {Promise<Wait>}
   */
  want(name, errand, left) {
    return new Promise((resolve) => {
      let timer = 0;
      /** @type {Wanted} */
      const wanted = {
        errand, open: new Map(), so: { ranges: [] },
        end: (wait) => {
          if (this.#wanted.get(name) !== wanted) return;
          this.#wanted.delete(name);
          clearTimeout(timer);
          for (const request of wanted.open.values()) request.abort();
          resolve({ verdict: "not_carried", fromMesh: 0, ...wanted.so, ...wait });
          if (!wait.verdict && !this.#left.signal.aborted) this.#peer.unwant(name);
        },
      };
      const tell = () => {
        timer = setTimeout(tell, TICK);
        this.#peer.want(name, left());
      };
      this.#wanted.set(name, wanted);
      errand.signal.addEventListener("abort", () => wanted.end({}));
      tell();
    });
  }

  /**
   * @param {number} id
   * @param {string} name
   * @param {Span} span within the file
   */
  async #get(id, name, span) {
    const wanted = this.#wanted.get(name), request = new AbortController();
    if (!wanted) return;
    const { errand, open, so } = wanted, within = errand.span, { from } = span;
    if (within) span = { from: within.from + span.from, to: span.open ? within.to : within.from + span.to };
    let status, etag, bytes = new Uint8Array();
    open.set(id, request);
    try {
      // A whole file is asked for as the player would, in case its CDN marks only those.
      const got = await this.get(errand, !from && span.open && !within ? undefined : span, request.signal);
      so.ranges.push(got);
      ({ status, etag, bytes } = got);
      if (within && status !== PARTIAL) throw new Error("all of a URL is not the file, if that is only a range of it");
    } catch (error) {
      // The file is shorter for this viewer, which the peer will see in an answer with no bytes.
      status = /** @type {{ status?: number }} */ (error)?.status === UNSATISFIABLE ? PARTIAL : 0;
      if (!request.signal.aborted) so.failedAt = from;
    }
    open.delete(id);
    so.resized ||= Boolean(status) && bytes.length !== span.to - span.from;
    if (!request.signal.aborted) this.#peer.answer(id, status, bytes, etag ?? "");
  }

  /** @type {SwarmEvents["done"]} */
  #done(name, verdict, file, fromMesh) {
    const wanted = this.#wanted.get(name);
    // The key has only the last range's ETag. If another's differs, the file has changed meanwhile, or is not this viewer's.
    const etags = new Set(wanted?.so.ranges.map(({ etag }) => etag));
    if (verdict !== "whole") return wanted?.end({ verdict });
    if (etags.size !== 1) return wanted?.end({ verdict: "differs" });
    // Go holds what it has handed over until its own collector runs, so the bytes are moved.
    wanted?.end({ verdict, file: structuredClone(file, { transfer: [file.buffer] }), fromMesh });
  }

  // leave ends every wait.
  leave() {
    this.#left.abort();
    for (const { end } of this.#wanted.values()) end({});
    try {
      this.#stats = this.#peer.stats();
      this.#peer.leave();
    } catch {} // it has crashed
  }
}
