// Stands between Shaka and its plugin for HTTP. A plugin serves all the page's players, so each marks the requests that are its own.

import { Guard } from "./guard.js";
import { OK, OVERDUE, PARTIAL, readRange, writeRange } from "./ranges.js";
import { demand } from "./version.js";

/** @type {WeakMap<object, { depot: Depot, player: any, segment: any }>} */
const marked = new WeakMap();

/**
 * @param {any} shaka
 * @param {any} own the plugin that would have made the request
 */
const pluginOver = (shaka, own) => (/** @type {any[]} */ ...[url, request, type, progressed, headed, config]) => {
  const mark = marked.get(request);
  if (!mark) return own(url, request, type, progressed, headed, config);
  const { depot, player, segment } = mark, { AbortableOperation } = shaka.util, span = readRange(request.headers.Range);

  /** @type {(request: object, progressed: unknown, headed: (headers: unknown) => void) => { operation: any, receipt(reply: any): Receipt }} */
  const timed = (request, progressed, headed) => {
    const began = performance.now();
    let first = began;
    const operation = own(url, request, type, progressed, (/** @type {unknown} */ headers) => {
      first = performance.now();
      headed(headers);
    }, config);
    return { operation, receipt: (reply) => ({ wait: first - began, ms: performance.now() - first, etag: reply.headers?.etag }) };
  };

  /** @type {PlayerRequest<any>["get"]} */
  const get = async (span, signal, heard) => {
    let overdue = Infinity;
    const headers = { ...request.headers, ...(span && { Range: writeRange(span) }) };
    const progress = (/** @type {unknown[]} */ ...news) => {
      heard();
      if (performance.now() > overdue) progressed(...news);
    };
    const { operation, receipt } = timed({ ...request, headers, streamDataCallback: null }, progress, () => {
      heard();
      overdue = performance.now() + OVERDUE;
    });
    signal.addEventListener("abort", () => operation.abort());
    const reply = await operation.promise.catch((/** @type {any} */ error) =>
      Promise.reject({ status: error.code === shaka.util.Error.Code.BAD_HTTP_STATUS ? error.data[1] : 0 }));
    return { bytes: new Uint8Array(reply.data), status: reply.status, ...receipt(reply), reply };
  };

  const guard = new Guard(depot, () => {
    if (span === null) return;
    const { timeout, connectionTimeout } = request.retryParameters;
    return {
      url, span, get, video: player.getMediaElement(), frame: player.getVideoContainer?.(), start: segment?.getStartTime(),
      patience: Math.min(timeout || Infinity, connectionTimeout || Infinity),
      prompt: Boolean(segment?.isPartial?.() || (request.streamDataCallback && playsChunks(player))),
      best: Math.max(...player.getVariantTracks().map((/** @type {any} */ track) => track.bandwidth)) / 8000,
      slowed: (rate, factor, size) => progressed(Math.max(size / rate, timeToBelieve(player, factor)), size, 0),
    };
  });

  const loadOwn = () => {
    const { operation, receipt } = timed(request, progressed, headed);
    operation.promise.then((/** @type {any} */ reply) => guard.loaded(() => ({ size: reply.data.byteLength, ...receipt(reply) })), () => {});
    return operation;
  };

  const taken = guard.take(({ bytes, wait, ms, reply }) => {
    const headers = { ...reply.headers, "content-length": `${bytes.length}` };
    if (!span) delete headers["content-range"];
    return { ...reply, originalRequest: request, data: bytes.buffer, status: span ? PARTIAL : OK, headers, timeMs: wait + ms };
  });
  if (!taken) return loadOwn();
  let aborted = false;
  /** @type {any} */
  let fallback;
  const ended = taken.then((answer) => {
    const { Severity, Category, Code } = shaka.util.Error;
    if (aborted) throw new shaka.util.Error(Severity.RECOVERABLE, Category.NETWORK, Code.OPERATION_ABORTED, url, type);
    if (answer) return answer;
    fallback = loadOwn();
    return fallback.promise;
  });
  return new AbortableOperation(ended, async () => {
    aborted = true;
    guard.abort();
    await fallback?.abort();
  });
};

// Before 5.3, Shaka asks for the chunks of whatever it prefetches, whether or not it will play them.
/** @param {any} player */
const playsChunks = (player) => player.getConfiguration().streaming.lowLatencyMode && player.getManifest()?.isLowLatency;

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
  demand("Shaka", shaka.Player.version);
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
