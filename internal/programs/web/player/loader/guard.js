// The one way from a player's request to the mesh and back. It gives a whole file or nothing, and never throws.
// Given nothing, an adapter makes the player's own request, with the player's own callbacks. So no error of the loader's can reach a player.

import { clearTimeout, setTimeout, sleep } from "../timers.js";
import { time } from "./backoff.js";
import { OK, PARTIAL } from "./ranges.js";

// It looks every TICK ms. Ticks are counted, and not time, since a page that stands still hears nothing of its requests either.
const TICK = 200;
// A range is given up after SILENT_RANGE ticks with no byte, so that the player's own request is under a second later than it would have been.
// The two cannot be raced, since a browser holds a second request for an address until the first is answered.
const SILENT_RANGE = 4;
// Once the player can wait no longer, the peer has so many to ask for something.
const SILENT_PEER = 3;
// The player waits at most so many ms for the browser's cache to be put right.
const LONGEST_PURGE = 1000;

/** @template R */
export class Guard {
  #depot;
  /** @type {Errand<R> | undefined} */
  #errand;
  #ended = new AbortController();
  #open = { ranges: 0, wholes: 0 }; // requests to the CDN
  #silent = 0; // ticks
  /** @type {Promise<void> | undefined} */
  #purged;

  /**
   * @param {Depot} depot
   * @param {() => PlayerRequest<R> | undefined} describe returns nothing unless the request is for video
   */
  constructor(depot, describe) {
    this.#depot = depot;
    this.#errand = this.#try(() => {
      const request = describe();
      return request && { ...request, began: time(), signal: this.#ended.signal, get: (span, signal) => this.#get(request, span, signal) };
    });
  }

  /**
   * take returns nothing, at once or later, if the player is to load the file by itself.
   * @template T
   * @param {(got: Got<R>) => T} prepare makes a file into the player's kind of answer
   * @returns {Promise<T | undefined> | undefined}
   */
  take(prepare) {
    const errand = this.#errand;
    const carried = errand && this.#try(() => this.#depot.take(errand));
    if (!errand || !carried) return;
    const { signal } = this.#ended;
    const stopped = new Promise((resolve) => signal.addEventListener("abort", () => resolve(undefined)));
    this.#watch(errand);
    return Promise.race([carried, stopped])
      .then((got) => (got && !signal.aborted && isWhole(got, errand.span) ? prepare(got) : undefined))
      .catch((error) => void this.#depot.fail(error))
      .finally(() => {
        this.abort();
        return this.#purged;
      });
  }

  abort() {
    this.#ended.abort();
  }

  /**
   * loaded takes word of the player's own request, if that has succeeded.
   * @param {() => Receipt & { size: number }} read
   */
  loaded(read) {
    const errand = this.#errand;
    if (errand) this.#try(() => this.#depot.loaded(errand, read()));
  }

  /**
   * @template T
   * @param {() => T} step
   */
  #try(step) {
    try {
      return step();
    } catch (error) {
      this.#depot.fail(error);
    }
  }

  /**
   * @param {PlayerRequest<R>} request
   * @param {Span | undefined} span
   * @param {AbortSignal} signal
   */
  async #get(request, span, signal) {
    const heard = () => (this.#silent = 0);
    const kind = span ? "ranges" : "wholes";
    this.#open[kind]++;
    heard();
    try {
      if (this.#purged) await this.#purged;
      signal.throwIfAborted();
      const got = await request.get(span, signal, heard);
      const onlyTheRange = span && got.bytes.length <= span.to - span.from + 1;
      if (onlyTheRange && got.status === OK) this.#purged = Promise.race([purge(request.url), sleep(LONGEST_PURGE)]);
      return got;
    } finally {
      this.#open[kind]--;
      heard();
    }
  }

  // A request whose bytes are coming is left to end, since another could only be slower. So is one for the whole file, which is as the player's own.
  /** @param {Errand} errand */
  #watch(errand) {
    let timer = 0;
    const look = () => {
      timer = setTimeout(look, TICK);
      const { ranges, wholes } = this.#open;
      if (wholes || ++this.#silent < (ranges ? SILENT_RANGE : SILENT_PEER)) return;
      if (this.#try(() => this.#depot.givesUp(errand, ranges > 0)) !== false) this.abort();
    };
    timer = setTimeout(look, TICK);
    errand.signal.addEventListener("abort", () => clearTimeout(timer));
  }
}

/**
 * The peer has checked a signed file against its length and digests. Any other must be the CDN's answer to the very request of the player's.
 * @param {Got} got
 * @param {Span | undefined} span
 */
function isWhole({ bytes, status, signed }, span) {
  const size = span ? span.to - span.from : bytes.length;
  return bytes.length === size && bytes.buffer.byteLength === size && (signed || status === (span ? PARTIAL : OK));
}

/**
 * A browser keeps a range that came with the status 200, and would give it to the player as the whole file. This replaces it.
 * Some keep a copy with cookies and one without. Each body is read, since half of one would be finished by another range.
 * @param {string} url
 */
async function purge(url) {
  for (const credentials of /** @type {const} */ (["include", "same-origin"])) {
    const answer = await fetch(url, { cache: "reload", credentials }).catch(() => {});
    answer?.arrayBuffer().catch(() => {});
  }
}
