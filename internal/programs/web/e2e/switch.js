// The player's own screen, handed a segment each second as the mesh would hand it.

import { choose } from "../player/cmaf.js";
import { Screen } from "../player/screen.js";
import { now, setTimeout, startWorker } from "../player/timers.js";

startWorker();
/** @type {string[]} */
const errors = [];
console.warn = (...words) => errors.push(words.join(" "));
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const screen = new Screen(video, ({ seq, reason }) => reason && console.warn(seq, reason), console.warn, () => {});

/** @param {string} path */
const layer = async (path) => new Uint8Array(await (await fetch(path)).arrayBuffer());
const segments = [];
for (let base; (base = await layer(`base/${segments.length}`)).length; ) segments.push({ base, top: await layer(`top/${segments.length}`) });

/** @param {number} time */
const until = (time) => new Promise((done) => setTimeout(() => done(null), 1000 * (time - now())));
screen.prepare();
const firstDue = now() + 2;
for (const [seq, { base, top }] of segments.entries()) {
  const due = firstDue + seq;
  await until(due - screen.lead);
  screen.add({ seq, layers: 1, ladder: 1, delay: 0, due, left: due - now(), base, top }, choose({ seq: 0, layers: 0, base, top }));
}
await until(firstDue + segments.length + 1);
const { totalVideoFrames, droppedVideoFrames } = video.getVideoPlaybackQuality();
fetch("done", { method: "POST", body: JSON.stringify({ totalVideoFrames, droppedVideoFrames, ranges: video.buffered.length, errors }) });
