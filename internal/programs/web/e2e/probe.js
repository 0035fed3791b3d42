// Runs in every frame before the page does, and keeps the top frame's `seen` up
// to date with what a viewer would see and hear.

/** @type {{ Layers: number[], Sums: number[], Stats: object, Errors: string[], Stalls: number, FirstPictureMs: number }} */
const seen = { Layers: [], Sums: [], Stats: {}, Errors: [], Stalls: 0, FirstPictureMs: 0 };

// A test may name the player, the nodes inside it, and the host of its peer.
/** @param {string} id */
const inside = (id) => player?.shadowRoot?.getElementById(id);
Object.defineProperty(window, "player", { get: () => document.querySelector("layermesh-player") });
for (const id of "address agree ask cast details heading notice panel parents refuse sharing start television video words".split(" ")) {
  Object.defineProperty(window, id, { get: () => inside(id) });
}
Object.defineProperty(Object.prototype, "layermeshHost", {
  configurable: true,
  set(value) {
    for (const owner of [this, window]) Object.defineProperty(owner, "layermeshHost", { value, configurable: true });
  },
});

function report() {
  if (!player || !video) return;
  video.onerror = () => seen.Errors.push(`${video?.error?.message}`);
  const quality = video.getVideoPlaybackQuality();
  top?.postMessage({
    ...seen, State: player.state, Hidden: document.hidden,
    Frames: quality.totalVideoFrames, SoundBytes: video.webkitAudioDecodedByteCount,
    Time: video.played.length ? video.currentTime - video.played.start(0) : 0,
    Ahead: video.buffered.length ? video.buffered.end(0) - video.currentTime : 0, Height: video.videoHeight,
  }, "*");
}

// The FNV-1a of some layers.
/** @param {Uint8Array[]} layers */
function sum(...layers) {
  let hash = 0x811c9dc5;
  for (const layer of layers) for (const byte of layer) hash = Math.imul(hash ^ byte, 0x01000193);
  return hash >>> 0;
}

addEventListener("message", (e) => Object.assign(window, { seen: e.data }));
addEventListener("layermesh:stats", (e) => ((seen.Stats = e.detail), report()));
addEventListener("layermesh:segment", (e) => {
  const detail = /** @type {Handed} */ (e.detail);
  seen.Layers.push(detail.layers);
  if (detail.layers) seen.Sums.push(sum(detail.base, detail.top));
  report();
});
addEventListener("error", (e) => {
  const source = /** @type {Partial<HTMLVideoElement>} */ (e.target);
  if (e.target !== player && !window.expected?.(e)) seen.Errors.push(e.message ?? source.error?.message ?? source.outerHTML);
}, true);
addEventListener("securitypolicyviolation", (e) => (seen.Errors.push(`${e.violatedDirective} refused ${e.blockedURI}`), report()));
addEventListener("unhandledrejection", (e) => seen.Errors.push(String(e.reason)));
addEventListener("waiting", (e) => /** @type {Player} */ (e.target).played.length && seen.Stalls++, true);
// A first picture counts once it has moved: a still may be there long before.
addEventListener("loadedmetadata", () => video?.requestVideoFrameCallback(() => video?.requestVideoFrameCallback((_, { expectedDisplayTime }) => {
  seen.FirstPictureMs ||= expectedDisplayTime;
  report();
})), true);
console.warn = console.log = (...words) => (seen.Errors.push(words.join(" ")), report());
