// Runs in every frame before the page does, and keeps the top frame's `seen` up
// to date with what a viewer would see and hear.

const seen = { Layers: [], Sums: [], Stats: {}, Errors: [], Stalls: 0, FirstPictureMs: 0 };

function report() {
  const video = document.querySelector("video");
  if (!video) return;
  const quality = video.getVideoPlaybackQuality();
  top.postMessage({
    ...seen, State: document.body.dataset.state, Hidden: document.hidden,
    Frames: quality.totalVideoFrames, SoundBytes: video.webkitAudioDecodedByteCount,
    Time: video.played.length ? video.currentTime - video.played.start(0) : 0,
    Ahead: video.buffered.length ? video.buffered.end(0) - video.currentTime : 0, Height: video.videoHeight,
  }, "*");
}

// The FNV-1a of some layers.
function sum(...layers) {
  let hash = 0x811c9dc5;
  for (const layer of layers) for (const byte of layer) hash = Math.imul(hash ^ byte, 0x01000193);
  return hash >>> 0;
}

addEventListener("message", (e) => (window.seen = e.data));
addEventListener("layermesh:stats", (e) => ((seen.Stats = e.detail), report()));
addEventListener("layermesh:segment", ({ detail }) => {
  seen.Layers.push(detail.layers);
  if (detail.layers) seen.Sums.push(sum(detail.base, detail.top));
  report();
});
addEventListener("error", (e) => seen.Errors.push(e.message ?? e.target.error?.message ?? e.target.outerHTML), true);
addEventListener("unhandledrejection", (e) => seen.Errors.push(String(e.reason)));
addEventListener("waiting", (e) => e.target.played.length && seen.Stalls++, true);
addEventListener("loadeddata", () => ((seen.FirstPictureMs ||= performance.now()), report()), true);
console.warn = console.log = (...words) => (seen.Errors.push(words.join(" ")), report());
