// Plays the link in the address, falls and rises at every kind of place in a group, and posts what was given to the decoder and what came of it.
// It follows probe.js and frames.js.

/** @type {(s: Handed) => Handed} */
const base = (s) => ({ ...s, layers: 1, top: s.base, added: undefined, rendition: 0, continues: false });
/** @type {(s: Handed) => Handed} */
const half = (s) => (s.added ? { ...s, layers: s.layers - 1, added: undefined } : s);
/** @type {Record<number, (s: Handed) => Handed>} By its place among twelve, in which the even ones have key frames. The page must see for itself that 7 cannot follow 6. */
const changes = { 1: base, 2: half, 5: half, 6: base, 8: half, 9: half };

/** @type {Promise<unknown>} */
let posted = Promise.resolve();
/** @type {(name: string, body: BodyInit) => void} */
const post = (name, body) => void (posted = posted.then(() => fetch(name, { method: "POST", body })));

const buffers = new WeakSet(), { appendBuffer: give } = SourceBuffer.prototype, { addSourceBuffer: open } = MediaSource.prototype;
MediaSource.prototype.addSourceBuffer = function (/** @type {string} */ type) {
  const buffer = open.call(this, type);
  if (type.startsWith("video")) buffers.add(buffer);
  return buffer;
};
SourceBuffer.prototype.appendBuffer = function (/** @type {Bytes} */ bytes) {
  if (buffers.has(this)) post("decoded", bytes.slice());
  give.call(this, bytes);
};

const hook = setInterval(() => {
  const host = window.layermeshHost;
  if (!host) return;
  clearInterval(hook);
  const { play } = host;
  host.play = (s) => play((s.layers && changes[(s.seq - 1) % 12]?.(s)) || s);
}, 5);

addEventListener("layermesh:shown", () => {
  const { reported, presented, warned, seen } = window;
  post("notes", JSON.stringify({ Reported: reported, Presented: presented, Warned: warned, Errors: seen?.Errors, Ranges: video?.buffered.length }));
});
document.querySelector("layermesh-player")?.setAttribute("src", decodeURIComponent(location.search.slice(1)));
