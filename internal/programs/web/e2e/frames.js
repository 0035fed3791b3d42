// Notes each picture that the browser presents: its segment, how far into that it is, and the time.
// It goes by what is given to Media Source, and takes the player's word for nothing. Segments must last a second.

/** @type {WeakMap<ArrayBufferLike, number>} */
const seqs = new WeakMap();
/** @type {{ seq?: number, end: number }[]} */
const ends = [];
/** @type {number | undefined} */
let seq;
const pictures = new WeakSet();
const { appendBuffer } = SourceBuffer.prototype, { addSourceBuffer } = MediaSource.prototype;
/** @type {Record<string, unknown[]>} */
const notes = { presented: [], handed: [], reported: [], warned: [], stalls: [] };
Object.assign(window, notes);
const { presented, handed, reported, warned, stalls } = notes;
console.warn = (...words) => warned.push(words.join(" "));

addEventListener("layermesh:segment", ({ detail }) => {
  const { seq, layers, top, left } = /** @type {Handed} */ (detail);
  handed.push({ Seq: seq, Layers: layers, left, bytes: top && new WeakRef(top.buffer) });
  if (top) seqs.set(top.buffer, seq); // the base is in it too
});
addEventListener("layermesh:shown", ({ detail }) => reported.push(detail));

MediaSource.prototype.addSourceBuffer = function (/** @type {string} */ type) {
  const buffer = addSourceBuffer.call(this, type);
  if (type.startsWith("video")) {
    pictures.add(buffer);
    ends.length = 0;
  }
  return buffer;
};
SourceBuffer.prototype.appendBuffer = function (/** @type {Bytes} */ bytes) {
  seq = seqs.get(bytes.buffer) ?? seq; // pictures that were merged have bytes of their own, but their sound has not
  if (pictures.has(this) && String.fromCharCode(...bytes.subarray(4, 8)) === "moof") {
    this.addEventListener("updateend", () => {
      try {
        ends.push({ seq, end: this.buffered.end(this.buffered.length - 1) });
      } catch {} // it was refused
    }, { once: true });
  }
  appendBuffer.call(this, bytes);
};

/** @type {VideoFrameRequestCallback} */
function frame(_, { mediaTime, expectedDisplayTime, height }) {
  if (!video) return;
  video.requestVideoFrameCallback(frame);
  const own = ends.findLast(({ end }) => end - 1 < mediaTime + 0.002); // after a skip, two may overlap
  if (own && !video.paused) presented.push({ Seq: own.seq, Height: height, Into: 1 - (own.end - mediaTime), At: performance.timeOrigin + expectedDisplayTime });
}
const begin = setInterval(() => video && (clearInterval(begin), video.requestVideoFrameCallback(frame)), 20);

// These are the times for which the browser drew nothing at all, having been kept off the processor.
(function drawn(before = Infinity) {
  const at = performance.timeOrigin + performance.now();
  if (at - before > 60) stalls.push({ From: before, To: at });
  requestAnimationFrame(() => drawn(at));
})();
