// Stands between the streaming engine of video.js and the function by which that makes requests.

import { Guard } from "./guard.js";
import { OK, OVERDUE, PARTIAL, readRange, writeRange } from "./ranges.js";
import { demand } from "./version.js";

// The engine asks for a key with each file, and falls to its lowest rendition if that takes a segment and a half. After a wait for the mesh
// it asks later than it would have, when the CDN may have stopped for a moment. So it is given KEY_GRACE ms more.
const KEY_GRACE = 3000;
/** @type {WeakSet<object>} The players whose last file the mesh took. */
const held = new WeakSet();

/**
 * @param {any} player
 * @param {Depot} depot
 * @param {any} own the engine's function
 * @param {any} options
 * @param {(error: unknown, request: object) => void} callback
 */
function request(player, depot, own, options, callback) {
  if (options.responseType !== "arraybuffer") return own(options, callback);
  const span = readRange(options.headers?.Range);
  let ended = false;
  /** @type {any} The player's own request, if it comes to that after a wait. */
  let fallback;
  // This stands for the XMLHttpRequest, as far as the engine uses that.
  const stand = Object.assign(new EventTarget(), {
    uri: options.uri, requestType: options.requestType, responseType: options.responseType, requestTime: Date.now(), aborted: false,
    abort() {
      if (ended) return;
      stand.aborted = true;
      fallback?.abort();
      end();
    },
  });
  const end = () => {
    ended = true;
    guard.abort();
    stand.dispatchEvent(new Event("loadend"));
  };
  /** @type {typeof callback} */
  const finish = (error, xhr) => {
    if (ended) return;
    end();
    callback(error, xhr);
  };

  /** @type {(options: object, done: (error: any, xhr: any, receipt: Receipt) => void) => any} */
  const timed = (options, done) => {
    const began = performance.now();
    let first = 0;
    const xhr = own(options, (/** @type {unknown} */ error) => {
      first ||= began;
      done(error, xhr, { wait: first - began, ms: performance.now() - first, etag: xhr.responseHeaders?.etag });
    });
    xhr.addEventListener("readystatechange", () => xhr.readyState >= 2 && (first ||= performance.now()));
    return xhr;
  };

  /** @type {PlayerRequest<any>["get"]} */
  const get = (span, signal, heard) => new Promise((resolve, reject) => {
    const headers = { ...options.headers, ...(span && { Range: writeRange(span) }) };
    const xhr = timed({ ...options, headers }, (error, xhr, receipt) => {
      // The engine lowers its quality at a timeout, and must not wait for a second.
      if (xhr.timedout) finish(error, xhr);
      if (error) reject({ status: xhr.status });
      else resolve({ bytes: new Uint8Array(xhr.response), status: xhr.status, ...receipt, reply: xhr });
    });
    // A CDN that has slowed must still be able to make it choose a lower quality.
    let first = 0;
    xhr.addEventListener("progress", (/** @type {ProgressEvent} */ { loaded }) => {
      heard();
      stand.requestTime = first ||= Date.now();
      if (Date.now() - first > OVERDUE) stand.dispatchEvent(new ProgressEvent("progress", { loaded }));
    });
    signal.addEventListener("abort", () => {
      if (xhr.readyState < XMLHttpRequest.DONE) xhr.abort();
      reject({});
    });
  });

  let isVideo = false;
  const guard = new Guard(depot, () => {
    const tech = player.tech(true), { playlists, options_ } = tech.vhs ?? {}, { segments = [], partTargetDuration } = playlists?.media() ?? {};
    const isKey = (/** @type {any} */ { key }) => key?.resolvedUri === options.uri;
    const isFile = (/** @type {any} */ { resolvedUri, byterange }) => resolvedUri === options.uri && Number(byterange?.offset ?? -1) === (span?.from ?? -1);
    const prompt = Boolean(partTargetDuration && options_?.llhls !== false);
    if (options.timeout && held.has(player) && segments.some(isKey)) options = { ...options, timeout: options.timeout + KEY_GRACE };
    isVideo = span !== null && (prompt || segments.some(isFile));
    if (!isVideo) return;
    forgetIdleChange(tech.vhs); // whether or not this file waits, since an earlier one may have put the video behind the sound
    return {
      url: options.uri, span: span ?? undefined, video: tech.el(), frame: player.el(), prompt, get,
      best: Math.max(...playlists.main.playlists.map((/** @type {any} */ playlist) => playlist.attributes?.BANDWIDTH ?? 0)) / 8000,
      slowed() {}, // it goes by its latest file alone
    };
  });

  /** @param {typeof callback} done */
  const loadOwn = (done) => timed(options, (error, xhr, receipt) => {
    if (!error) guard.loaded(() => ({ size: xhr.response?.byteLength ?? 0, ...receipt }));
    done(error, xhr);
  });

  const taken = guard.take(({ bytes, wait, ms, reply: { responseURL, responseHeaders } }) => {
    const roundTripTime = wait + ms, bandwidth = Math.floor((8000 * bytes.length) / roundTripTime);
    return { status: span ? PARTIAL : OK, response: bytes.buffer, bytesReceived: bytes.length, roundTripTime, bandwidth, responseURL, responseHeaders };
  });
  if (isVideo) held[taken ? "add" : "delete"](player);
  if (!taken) return loadOwn(callback);
  taken.then((answer) => {
    if (ended) return;
    if (answer) return finish(null, Object.assign(stand, answer));
    stand.requestTime = Date.now();
    fallback = loadOwn(finish);
    fallback.addEventListener("progress", (/** @type {ProgressEvent} */ { loaded }) => stand.dispatchEvent(new ProgressEvent("progress", { loaded })));
  });
  return stand;
}

// After a change of rendition, the engine notes a change of timeline that changes nothing. If the sound then reaches an advert
// before the video does, it takes that for a fault, and throws its buffer away. Waiting for the mesh would make that happen every time.
/** @param {any} vhs */
function forgetIdleChange(vhs) {
  const timelines = vhs.playlistController_?.timelineChangeController_, change = timelines?.pendingTimelineChange?.({ type: "main" });
  if (change && change.from === change.to) timelines.clearPendingTimelineChange?.("main");
}

/**
 * attachVideojs returns a way to undo it.
 * @param {any} player
 * @param {Depot} depot
 */
export function attachVideojs(player, depot) {
  demand("video.js", player.version?.()["video.js"]);
  // Each source has an engine of its own. A proxy leaves the site's hooks where the engine looks for them.
  const wrap = () => {
    const vhs = player.tech(true)?.vhs;
    if (vhs) vhs.xhr = new Proxy(vhs.xhr, { apply: (own, _, [options, callback]) => request(player, depot, own, options, callback) });
  };
  wrap();
  player.on("xhr-hooks-ready", wrap);
  player.on("dispose", depot.destroy);
  return () => {
    player.off("xhr-hooks-ready", wrap);
    player.off("dispose", depot.destroy);
  };
}
