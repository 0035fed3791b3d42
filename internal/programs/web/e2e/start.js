// The script of a page that start_test.go serves to any browser. It posts all that it finds.

import { fromBase64 } from "../player/link.js";
import { checkBase, identify, inTime, openManifest } from "../player/verify.js";

/** @type {{ Handed: object[], Appended: number, Moved: number, State: string, Verdicts: string[] }} */
const notes = { Handed: [], Appended: 0, Moved: 0, State: "", Verdicts: [] };
const element = /** @type {Player} */ (document.querySelector("layermesh-player")), query = new URLSearchParams(location.search);

// The wall clock may be out by so many ms, and is then stepped by as many again after the first segment.
const { now } = Date, error = Number(query.get("clock"));
Date.now = () => now() + (notes.Handed.length ? 2 : 1) * error;

const { appendBuffer } = SourceBuffer.prototype;
SourceBuffer.prototype.appendBuffer = function (/** @type {Bytes} */ bytes) {
  notes.Appended++;
  appendBuffer.call(this, bytes);
};
addEventListener("layermesh:segment", ({ detail, timeStamp }) => {
  const { seq, layers, left = 0 } = /** @type {Handed} */ (detail);
  const waited = performance.now() - timeStamp; // for the probe's listener, which sums the video
  notes.Handed.push({ Seq: seq, Layers: layers, DueMs: now() - waited + 1000 * left });
});

/** @param {{ Key: string, Name: string, Manifest: string, Base: string, Now: number, Reading: Record<string, number> }} vector */
async function judge({ Key, Name, Manifest, Base, Now, Reading }) {
  const identity = await identify({ key: fromBase64(Key), name: Name });
  const manifest = await openManifest(identity, fromBase64(Manifest)).catch(() => null);
  if (!manifest) return "manifest";
  const reading = { clock: Reading.Clock, earliest: Reading.Earliest, latest: Reading.Latest, sent: Reading.Sent, answered: Reading.Answered };
  return checkBase(manifest, fromBase64(Base)).then(() => (inTime(manifest, reading, Now) ? "play" : "time"), () => "base");
}

if (query.has("vectors")) notes.Verdicts = await Promise.all((await (await fetch("/testdata/vectors.json")).json()).map(judge));
else element.setAttribute("src", location.href);

for (;;) {
  [notes.State, notes.Moved] = [element.state, element.played?.length ? element.currentTime - element.played.start(0) : 0];
  await fetch("/notes", { method: "POST", body: JSON.stringify(notes) });
  await new Promise((resolve) => setTimeout(resolve, 200));
}
