// Stands between hls.js and the loader that it has for fragments.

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
  const { config } = hls, { fLoader } = config, Own = fLoader ?? config.loader;

  class Loader {
    #stopped = new AbortController();
    #own; #config;
    /** @type {(() => void) | undefined} Set while the mesh has the request. */
    #aborted;

    /** @param {unknown} config */
    constructor(config) {
      this.#own = new Own((this.#config = config));
      this.stats = this.#own.stats;
    }

    /** @type {(context: any, policy: any, callbacks: any) => void} */
    load(context, policy, callbacks) {
      const { frag, part, rangeStart, rangeEnd, url } = (this.context = context), { stats } = this, { signal } = this.#stopped;
      if (frag?.type !== "main" || frag.sn === "initSegment") return this.#own.load(context, policy, callbacks);
      /** @type {Errand} */
      const errand = {
        url, span: rangeEnd ? { from: rangeStart, to: rangeEnd } : undefined, video: hls.media, start: frag.start, prompt: Boolean(part), signal,
        get: (span, signal) => this.#get({ ...context, headers: { ...context.headers } }, { ...policy }, span, signal),
      };
      stats.loading.start = performance.now() + NOT_YET;
      const taken = depot.take(errand);
      if (!taken) {
        stats.loading.start = 0;
        return this.#own.load(context, policy, {
          ...callbacks,
          onSuccess: (/** @type {any[]} */ ...answer) => (depot.loaded(errand, answer[1].loaded, receiptOf(answer[1], answer[3])), callbacks.onSuccess(...answer)),
        });
      }
      this.#aborted = () => ((stats.aborted = true), callbacks.onAbort?.(stats, context, null));
      taken.then(({ bytes, wait, ms, reply, fallen }) => {
        if (signal.aborted) return;
        const end = performance.now(), { length, buffer: data } = bytes, { response, details } = /** @type {any} */ (reply);
        this.#aborted = undefined;
        Object.assign(stats, { loaded: length, total: length, bwEstimate: (8000 * length) / ms, loading: { start: end - ms - wait, first: end - ms, end } });
        if (fallen) hls.bandwidthEstimate = Math.min(hls.bandwidthEstimate, stats.bwEstimate); // its average would take several more files
        callbacks.onProgress?.(stats, context, data, details);
        callbacks.onSuccess({ ...response, data, code: rangeEnd ? 206 : 200 }, stats, context, details);
      }, ({ response, details }) => {
        if (signal.aborted) return;
        this.#aborted = undefined;
        if (response) callbacks.onError(response, context, details, stats);
        else callbacks.onTimeout(stats, context, details);
      });
    }

    /** @type {(context: any, policy: unknown, span: Span | undefined, signal: AbortSignal) => Promise<Got>} */
    #get(context, policy, span, signal) {
      const own = new Own(this.#config), { stats } = this;
      // hls.js has no open range, but one more byte shows as well that a file is longer.
      if (span) Object.assign(context, { rangeStart: span.from, rangeEnd: span.to + Number(Boolean(span.open)) });
      // A CDN that has slowed must still be able to make it choose a lower quality.
      const progress = setInterval(() => Object.assign(stats, { loaded: own.stats.loaded, loading: { ...own.stats.loading } }), PROGRESS);
      return new Promise((resolve, reject) => {
        signal.addEventListener("abort", () => reject({}));
        own.load(context, policy, {
          onSuccess: (/** @type {any[]} */ ...[response, took, , details]) =>
            resolve({ bytes: new Uint8Array(response.data), status: response.code ?? details?.status, ...receiptOf(took, details), reply: { response, details } }),
          onError: (/** @type {any[]} */ ...[response, , details]) => reject({ status: response.code, response, details }),
          onTimeout: (/** @type {any[]} */ ...[, , details]) => reject({ details }),
        });
      }).finally(() => {
        clearInterval(progress);
        own.destroy();
        Object.assign(stats, { loaded: 0, loading: { start: performance.now() + NOT_YET, first: 0, end: 0 } });
      });
    }

    abort() {
      const aborted = this.#aborted;
      this.#aborted = undefined;
      this.#stopped.abort();
      if (aborted) aborted();
      else this.#own.abort();
    }

    destroy() {
      this.#aborted = undefined;
      this.#stopped.abort();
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
