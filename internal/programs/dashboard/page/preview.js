// Plays what the origin has just been handed, while the page is in view. It is a delay ahead of what viewers see.
import { $, ask } from "./common.js";

const POLL_MS = 500;
const TYPE = 'video/mp4; codecs="avc1.64002a, mp4a.40.2"';
// In seconds: how far behind the newest video it plays, how much further it may fall before it jumps, and how much it keeps.
const BEHIND = 1.7, SLACK = 4, KEPT = 30;

const video = /** @type {HTMLVideoElement} */ ($("#monitor video"));

/** @type {(target: EventTarget, event: string) => Promise<Event>} */
const next = (target, event) => new Promise((done) => target.addEventListener(event, done, { once: true }));

/** @type {SourceBuffer | undefined} */
let buffer;
let cursor = ""; // as SOURCE-COUNT

async function open() {
  const source = new MediaSource();
  video.src = URL.createObjectURL(source);
  await next(source, "sourceopen");
  URL.revokeObjectURL(video.src);
  return source.addSourceBuffer(TYPE);
}

/** Reports whether there is a picture. */
async function fetchMore() {
  const response = await ask(`preview?after=${cursor}`, { signal: AbortSignal.timeout(10 * POLL_MS) });
  const reached = response.headers.get("Layermesh-Cursor"), bytes = await response.arrayBuffer();
  if (!reached) return false;
  if (!buffer || reached.split("-")[0] !== cursor.split("-")[0]) buffer = await open();
  cursor = reached;
  buffer.appendBuffer(bytes);
  await next(buffer, "updateend");
  const last = video.buffered.length - 1, start = video.buffered.start(last), end = video.buffered.end(last);
  if (video.currentTime < Math.max(start, end - BEHIND - SLACK)) video.currentTime = Math.max(start, end - BEHIND);
  if (end - video.buffered.start(0) > 2 * KEPT) {
    buffer.remove(0, end - KEPT);
    await next(buffer, "updateend");
  }
  return true;
}

export async function playPreview() {
  if (!document.hidden) {
    const playing = await fetchMore().catch(() => false);
    if (!playing) cursor = "";
    [video.hidden, $("#monitor p").hidden] = [!playing, playing];
  }
  setTimeout(playPreview, POLL_MS);
}
