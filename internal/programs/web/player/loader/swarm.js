// The viewer's place in one rendition's swarm, and the files that it is waiting for there.

import { putOff } from "../core.js";
import { clearTimeout, setTimeout } from "../timers.js";

// Times are in ms. A deadline moves if the viewer pauses or seeks, so the peer is told it every TICK.
const TICK = 200;
// The peer should have asked for a range well before a deadline. If it has not by GRACE after, it is not waited for.
const GRACE = 200;
// A range that takes longer than QUICK to fail has timed out, and the player is told so. After any other, the whole file is tried.
const QUICK = 2000;
const PARTIAL = 206, UNSATISFIABLE = 416;

/**
 * @typedef {object} Wait The end of one.
 * @property {Verdict} verdict
 * @property {Bytes} [file]
 * @property {number} fromMesh
 * @property {(Got & { beside: number })[]} ranges
 * @property {unknown} [timeout] the player's own error
 * @property {number} [failedAt] where in the file a range that failed began
 * @typedef {{ errand: Errand, open: Map<number, AbortController>, so: Pick<Wait, "ranges" | "timeout" | "failedAt">, end(wait: Partial<Wait>): void }} Wanted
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
      // Go holds what it has handed over until its own collector runs, so the bytes are moved.
      done: later((name, verdict, file, fromMesh) => this.#wanted.get(name)?.end({ verdict, file: file.length ? structuredClone(file, { transfer: [file.buffer] }) : undefined, fromMesh })),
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
   * want never rejects.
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
      const tell = (first = false) => {
        const ms = left();
        if (!first && ms < -GRACE && !wanted.open.size) return wanted.end({});
        timer = setTimeout(tell, TICK);
        this.#peer.want(name, ms);
      };
      this.#wanted.set(name, wanted);
      errand.signal.addEventListener("abort", () => wanted.end({}));
      tell(true);
    });
  }

  /**
   * @param {number} id
   * @param {string} name
   * @param {Span} span within the file
   */
  async #get(id, name, span) {
    const wanted = this.#wanted.get(name), request = new AbortController(), began = performance.now();
    if (!wanted) return;
    const { errand, open, so } = wanted, within = errand.span, { from } = span;
    if (within) span = { from: within.from + span.from, to: span.open ? within.to : within.from + span.to };
    let status, etag, bytes = new Uint8Array();
    open.set(id, request);
    try {
      // A whole file is asked for as the player would, in case its CDN marks only those.
      const got = await this.get(errand, !from && span.open && !within ? undefined : span, request.signal);
      so.ranges.push(got);
      // All of a URL is not the file, if that is only a range of it.
      [status, etag, bytes] = [got.status, got.etag, within && got.status !== PARTIAL ? got.bytes.subarray(within.from, within.to) : got.bytes];
    } catch (error) {
      // The file is shorter for this viewer, which the peer will see in an answer with no bytes.
      status = /** @type {{ status?: number }} */ (error).status === UNSATISFIABLE ? PARTIAL : 0;
      if (!request.signal.aborted) so.failedAt = from;
      if (!request.signal.aborted && performance.now() - began > QUICK) so.timeout = error;
    }
    open.delete(id);
    if (!request.signal.aborted) this.#peer.answer(id, status, bytes, etag ?? "");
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
