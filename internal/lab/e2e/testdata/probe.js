// Runs before the player, and says ten times a second what its <video> has shown.
// It reports by the console, which costs no upload.

// The camera draws the time, in fiftieths of a second, as a row of so many bits.
const BITS = 12;
const clock = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(BITS, 1).getContext("2d", { willReadFrequently: true }));

/** @param {HTMLVideoElement} video */
function secondsBehind(video) {
  clock.imageSmoothingEnabled = false;
  clock.drawImage(video, 0, 1, video.videoWidth, 1, 0, 0, BITS, 1);
  const { data } = clock.getImageData(0, 0, BITS, 1);
  let filmed = 0;
  for (let bit = 0; bit < BITS; bit++) filmed |= Number(data[4 * bit] > 127) << bit;
  return ((Date.now() / 20 - filmed - 0.5) % 2 ** BITS) / 50;
}

// Only layermesh's player says what it plays, or asks whether it may share.
addEventListener("layermesh:segment", ({ detail: { seq, layers } }) => console.log("SIGHT", JSON.stringify({ Play: { seq, layers } })));
localStorage.setItem("layermesh.sharing", "25");

let stalls = 0;
addEventListener("waiting", ({ target }) => target instanceof HTMLVideoElement && target.played.length && !target.seeking && stalls++, true);

const { setTimeout } = window; // before a player replaces it

/** @param {number} n */
function look(n) {
  const video = (document.querySelector("layermesh-player")?.shadowRoot ?? document).querySelector("video");
  console.log("SIGHT", JSON.stringify({
    At: performance.now() / 1000,
    Opened: performance.timeOrigin,
    Stalls: stalls,
    Position: video?.currentTime,
    Frames: video?.getVideoPlaybackQuality().totalVideoFrames,
    Bytes: video && video.webkitVideoDecodedByteCount + video.webkitAudioDecodedByteCount,
    Behind: n % 20 === 0 && video && video.readyState >= video.HAVE_CURRENT_DATA ? secondsBehind(video) : 0,
  }));
  setTimeout(look, 100, n + 1);
}
look(0);
