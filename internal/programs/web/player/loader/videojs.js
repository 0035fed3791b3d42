// Stands between the streaming engine of video.js and the function by which that makes requests.

import { OVERDUE, readRange, writeRange } from "./ranges.js";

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
  const span = readRange(options.headers?.Range), tech = player.tech(true), stopped = new AbortController();
  if (options.requestType === "segment-key" && options.timeout && held.has(player)) options = { ...options, timeout: options.timeout + KEY_GRACE };
  if (options.requestType !== "segment" || span === null) return own(options, callback);
  // This stands for the XMLHttpRequest, as far as the engine uses that.
  const stand = Object.assign(new EventTarget(), {
    uri: options.uri, requestType: options.requestType, responseType: options.responseType, requestTime: Date.now(), aborted: false,
    abort() {
      if (stopped.signal.aborted) return;
      stand.aborted = true;
      end();
    },
  });
  const end = () => (stopped.abort(), stand.dispatchEvent(new Event("loadend")));

  /** @type {(options: object, done: (error: unknown, xhr: any, receipt: Receipt) => void) => any} */
  const timed = (options, done) => {
    const began = performance.now();
    let first = 0;
    const xhr = own(options, (/** @type {unknown} */ error) =>
      done(error, xhr, { wait: (first ||= began) - began, ms: performance.now() - first, etag: xhr.responseHeaders?.etag }));
    xhr.addEventListener("readystatechange", () => xhr.readyState >= 2 && (first ||= performance.now()));
    return xhr;
  };

  /** @type {Errand<any>} */
  const errand = {
    url: options.uri, span, video: tech.el(), frame: player.el(), signal: stopped.signal,
    prompt: Boolean(tech.vhs.playlists?.media()?.partTargetDuration && tech.vhs.options_?.llhls !== false),
    get: (span, signal) => new Promise((resolve, reject) => {
      const xhr = timed({ ...options, headers: { ...options.headers, ...(span && { Range: writeRange(span) }) } }, (error, xhr, receipt) =>
        error ? reject({ status: xhr.status, error, xhr }) : resolve({ bytes: new Uint8Array(xhr.response), status: xhr.status, ...receipt, reply: xhr }));
      // A CDN that has slowed must still be able to make it choose a lower quality.
      let first = 0;
      xhr.addEventListener("progress", (/** @type {ProgressEvent} */ { loaded }) => {
        stand.requestTime = first ||= Date.now();
        if (Date.now() - first > OVERDUE) stand.dispatchEvent(new ProgressEvent("progress", { loaded }));
      });
      signal.addEventListener("abort", () => (xhr.abort(), reject({})));
    }),
  };
  const taken = depot.take(errand);
  held[taken ? "add" : "delete"](player);
  if (!taken) return timed(options, (error, xhr, receipt) => (error || depot.loaded(errand, xhr.response?.byteLength ?? 0, receipt), callback(error, xhr)));

  forgetIdleChange(tech.vhs);
  taken.then(({ bytes, wait, ms, reply: { responseURL, responseHeaders } }) => {
    const roundTripTime = wait + ms, bandwidth = Math.floor((8000 * bytes.length) / roundTripTime);
    Object.assign(stand, { status: span ? 206 : 200, response: bytes.buffer, bytesReceived: bytes.length, roundTripTime, bandwidth, responseURL, responseHeaders });
    return { error: null, xhr: stand };
  }, (failure) => failure).then(({ error, xhr }) => {
    if (stopped.signal.aborted) return;
    end();
    callback(error, xhr);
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
