// Stands between Shaka and its plugin for HTTP. A plugin serves all the page's players, so each marks the requests that are its own.

import { OVERDUE, readRange, writeRange } from "./ranges.js";

/** @type {WeakMap<object, { depot: Depot, player: any, segment: any }>} */
const marked = new WeakMap();

/**
 * @param {any} shaka
 * @param {any} own the plugin that would have made the request
 */
const pluginOver = (shaka, own) => (/** @type {any[]} */ ...[url, request, type, progressed, headed, config]) => {
  const mark = marked.get(request), span = readRange(request.headers.Range);
  if (!mark || span === null) return own(url, request, type, progressed, headed, config);
  const { depot, player, segment } = mark, stopped = new AbortController(), { timeout, connectionTimeout } = request.retryParameters;

  /** @type {(request: object, progressed: unknown, headed: (headers: unknown) => void, done: (response: any, receipt: Receipt) => void) => any} */
  const timed = (request, progressed, headed, done) => {
    const began = performance.now();
    let first = began;
    const operation = own(url, request, type, progressed, (/** @type {unknown} */ headers) => ((first = performance.now()), headed(headers)), config);
    operation.promise.then((/** @type {any} */ response) => done(response, { wait: first - began, ms: performance.now() - first, etag: response.headers?.etag }), () => {});
    return operation;
  };

  /** @type {Errand<object>} */
  const errand = {
    url, span, video: player.getMediaElement(), frame: player.getVideoContainer?.(), start: segment?.getStartTime(), signal: stopped.signal,
    patience: Math.min(timeout || Infinity, connectionTimeout || Infinity), prompt: Boolean(segment?.isPartial?.() || request.streamDataCallback),
    get: (span, signal) => new Promise((resolve, reject) => {
      let overdue = Infinity;
      const headers = { ...request.headers, ...(span && { Range: writeRange(span) }) };
      const operation = timed({ ...request, headers }, (/** @type {unknown[]} */ ...news) => performance.now() > overdue && progressed(...news),
        () => (overdue = performance.now() + OVERDUE), (reply, receipt) => resolve({ bytes: new Uint8Array(reply.data), status: reply.status, ...receipt, reply }));
      operation.promise.catch((/** @type {any} */ error) => reject({ status: error.code === shaka.util.Error.Code.BAD_HTTP_STATUS ? error.data[1] : 0, error }));
      signal.addEventListener("abort", () => operation.abort());
    }),
  };
  const taken = depot.take(errand);
  if (!taken) return timed(request, progressed, headed, ({ data }, receipt) => depot.loaded(errand, data.byteLength, receipt));

  const { Severity, Category, Code } = shaka.util.Error;
  return new shaka.util.AbortableOperation(taken.then(({ bytes, wait, ms, reply, fallen }) => {
    if (fallen) progressed(Math.max(ms, timeToBelieve(player, fallen)), bytes.length, 0);
    const { headers } = /** @type {any} */ (reply);
    if (!span) delete headers["content-range"];
    return { ...reply, originalRequest: request, data: bytes.buffer, status: span ? 206 : 200, headers: { ...headers, "content-length": `${bytes.length}` }, timeMs: wait + ms };
  }, ({ error }) => Promise.reject(error ?? new shaka.util.Error(Severity.RECOVERABLE, Category.NETWORK, Code.OPERATION_ABORTED, url, type))), async () => stopped.abort());
};

/**
 * Shaka weighs each file by its time, and has not seen the seconds that the mesh spent on a line that had fallen.
 * So this returns how long one file must seem to take, in ms, to bring its estimate down to that line's rate.
 * @param {any} player
 * @param {number} fallen by what factor
 */
const timeToBelieve = (player, fallen) => 1000 * player.getConfiguration().abr.advanced.fastHalfLife * Math.log2(fallen);

/**
 * attachShaka returns a way to undo it.
 * @param {any} player
 * @param {Depot} depot
 * @param {any} shaka
 * @param {unknown} plugin the site's own, if it has one
 */
export function attachShaka(player, depot, shaka, plugin) {
  if (!shaka?.net) throw new TypeError("there is no global shaka; pass the library too, as in mesh.attachShaka(player, shaka)");
  const { NetworkingEngine: Engine, HttpFetchPlugin } = shaka.net, { PREFERRED, APPLICATION } = Engine.PluginPriority, engine = player.getNetworkingEngine();
  // It outranks Shaka's own plugins, but none of the site's that it does not know how to call.
  for (const scheme of ["http", "https"]) Engine.registerScheme(scheme, pluginOver(shaka, plugin ?? HttpFetchPlugin.parse), plugin ? APPLICATION : (PREFERRED + APPLICATION) / 2, true);
  const mark = (/** @type {any[]} */ ...[type, request, context]) => {
    const video = type === Engine.RequestType.SEGMENT && context?.type === Engine.AdvancedRequestType.MEDIA_SEGMENT && context.stream?.type === "video";
    if (video && request.method === "GET") marked.set(request, { depot, player, segment: context.segment });
  };
  // Shaka has no event for its own end, but it lets go of its engine then.
  const unloading = () => setTimeout(() => player.getLoadMode() === shaka.Player.LoadMode.DESTROYED && depot.destroy());
  engine.registerRequestFilter(mark);
  player.addEventListener("unloading", unloading);
  return () => {
    engine.unregisterRequestFilter(mark);
    player.removeEventListener("unloading", unloading);
  };
}
