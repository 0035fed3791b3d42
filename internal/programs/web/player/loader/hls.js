// Stands between hls.js and the loader that it has for fragments.

import { Guard } from "./guard.js";
import { OK, PARTIAL } from "./ranges.js";
import { demand } from "./version.js";

// While a request is under way, hls.js is told of its progress every so many ms.
const PROGRESS = 50;
// hls.js gives up on a fragment that has been loading for long. One that waits for the mesh is said to begin so many ms from now.
const NOT_YET = 60_000;

/**
 * attachHls returns a way to undo it.
 * @param {any} hls
 * @param {Depot} depot
 */
export function attachHls(hls, depot) {
  demand("hls.js", hls.constructor.version);
  const { config } = hls, { fLoader } = config, Own = fLoader ?? config.loader;

  class Loader {
    #own; #config;
    /** @type {{ guard: Guard<any>, aborted(): void } | undefined} Set while the mesh has the request. */
    #held;

    /** @param {unknown} config */
    constructor(config) {
      this.#config = config;
      this.#own = new Own(config);
      this.stats = this.#own.stats;
    }

    /** @type {(context: any, policy: any, callbacks: any) => void} */
    load(context, policy, callbacks) {
      const { stats } = this, guard = new Guard(depot, () => this.#describe(context, policy));
      this.context = context;
      const loadOwn = () => {
        this.#say(0);
        const onSuccess = (/** @type {any[]} */ ...answer) => {
          guard.loaded(() => ({ size: answer[1].loaded, ...receiptOf(answer[1], answer[3]) }));
          callbacks.onSuccess(...answer);
        };
        this.#own.load(context, policy, { ...callbacks, onSuccess });
      };
      const taken = guard.take(({ bytes: { length, buffer: data }, wait, ms, reply: { response, details } }) => {
        const end = performance.now(), loading = { start: end - ms - wait, first: end - ms, end };
        const took = { loaded: length, total: length, bwEstimate: (8000 * length) / ms, loading };
        return { took, response: { ...response, data, code: context.rangeEnd ? PARTIAL : OK }, details };
      });
      if (!taken) return loadOwn();
      this.#say(performance.now() + NOT_YET);
      this.#held = { guard, aborted: () => callbacks.onAbort?.(stats, context, null) };
      taken.then((answer) => {
        if (!this.#held) return;
        this.#held = undefined;
        if (!answer) return loadOwn();
        Object.assign(stats, answer.took);
        callbacks.onProgress?.(stats, context, answer.response.data, answer.details);
        callbacks.onSuccess(answer.response, stats, context, answer.details);
      });
    }

    /** @param {number} start when the request is said to begin */
    #say(start) {
      this.stats.loaded = 0;
      Object.assign(this.stats.loading, { start, first: 0, end: 0 });
    }

    /** @type {(context: any, policy: any) => PlayerRequest<any> | undefined} */
    #describe(context, policy) {
      const { frag, part, rangeStart, rangeEnd, url } = context;
      if (frag?.type !== "main" || frag.sn === "initSegment") return;
      return {
        url, span: rangeEnd ? { from: rangeStart, to: rangeEnd } : undefined, video: hls.media, start: frag.start, prompt: Boolean(part),
        best: Math.max(...hls.levels.map((/** @type {any} */ level) => level.maxBitrate)) / 8000,
        get: (span, signal, heard) => this.#get({ ...context, headers: { ...context.headers } }, { ...policy }, span, signal, heard),
        // Its average would take several more files. Before 1.5 it cannot be set, and then this does nothing.
        slowed: (rate) => Reflect.set(hls, "bandwidthEstimate", Math.min(hls.bandwidthEstimate, 8000 * rate)),
      };
    }

    /** @type {(context: any, policy: unknown, ...rest: Parameters<PlayerRequest["get"]>) => Promise<Got>} */
    #get(context, policy, span, signal, heard) {
      const own = new Own(this.#config);
      // hls.js has no open range, but one more byte shows as well that a file is longer.
      if (span) Object.assign(context, { rangeStart: span.from, rangeEnd: span.to + Number(Boolean(span.open)) });
      // A CDN that has slowed must still be able to make it choose a lower quality.
      let seen = 0;
      const progress = setInterval(() => {
        const { loaded, loading } = own.stats;
        if (loaded > seen) heard();
        seen = loaded;
        if (this.#held) Object.assign(this.stats, { loaded, loading: { ...loading } });
      }, PROGRESS);
      return new Promise((resolve, reject) => {
        signal.addEventListener("abort", () => reject({}));
        own.load(context, policy, {
          onSuccess: (/** @type {any[]} */ ...[response, took, , details]) => resolve({ response, took, details }),
          onError: (/** @type {any} */ response) => reject({ status: response.code }),
          onTimeout: () => reject({}),
        });
      }).then(({ response, took, details }) => ({
        bytes: new Uint8Array(response.data), status: response.code ?? details?.status, ...receiptOf(took, details), reply: { response, details },
      })).finally(() => {
        clearInterval(progress);
        own.destroy();
        if (this.#held) this.#say(performance.now() + NOT_YET);
      });
    }

    #release() {
      const held = this.#held;
      this.#held = undefined;
      held?.guard.abort();
      return held;
    }

    abort() {
      const held = this.#release();
      if (!held) return this.#own.abort();
      this.stats.aborted = true;
      held.aborted();
    }

    destroy() {
      this.#release();
      this.#own.destroy();
    }
  }

  config.fLoader = Loader;
  hls.on("hlsDestroying", depot.destroy);
  return () => {
    if (config.fLoader === Loader) config.fLoader = fLoader;
    hls.off("hlsDestroying", depot.destroy);
  };
}

/**
 * @param {{ loading: { start: number, first: number, end: number } }} stats
 * @param {any} details a Response, or an XMLHttpRequest, which logs an error if it is asked for a header that CORS hides
 */
const receiptOf = ({ loading: { start, first, end } }, details) => ({
  wait: first - start, ms: end - first, etag: details?.headers?.get?.("etag") ?? details?.getAllResponseHeaders?.().match(/^etag: *(.*)/im)?.[1],
});
