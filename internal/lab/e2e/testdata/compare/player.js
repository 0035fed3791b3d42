// The player of index.html.

const { source, behind, layermesh, rival } = JSON.parse(decodeURIComponent(location.hash.slice(1)));
// All are fetched at once, as they would be from one bundle.
const [{ default: Hls }, ours, theirs] = await Promise.all([import("hls.js"), layermesh && import(layermesh.script), rival && import("p2p-media-loader-hlsjs"), rival && import("p2p-media-loader-core")]);

// What a loader says of itself is only for the log. The figures are counted outside the page.
const note = (/** @type {() => object} */ counts) => setInterval(() => console.log("NOTE", JSON.stringify(counts())), 5000);

const config = { liveSyncDuration: behind };
const hls = rival ? new (theirs.HlsJsP2PEngine.injectMixin(Hls))({ ...config, ...rival.hls, p2p: { core: rival.core } }) : new Hls(config);
if (layermesh) {
  const mesh = new ours.Mesh({ link: layermesh.link });
  mesh.attachHls(hls);
  note(() => mesh.stats());
} else if (rival) {
  const counts = { peers: 0, http: 0, p2p: 0 };
  hls.p2pEngine.addEventListener("onPeerConnect", () => counts.peers++);
  hls.p2pEngine.addEventListener("onChunkDownloaded", (/** @type {number} */ bytes, /** @type {"http" | "p2p"} */ source) => (counts[source] += bytes));
  note(() => counts);
}
// hls.js gives up on some errors, and leaves it to the page to carry on.
hls.on(Hls.Events.ERROR, (/** @type {string} */ _, /** @type {{ fatal: boolean, type: string }} */ { fatal, type }) => {
  if (!fatal) return;
  if (type === Hls.ErrorTypes.MEDIA_ERROR) hls.recoverMediaError();
  else hls.startLoad();
});
hls.attachMedia(document.querySelector("video"));
hls.loadSource(source);
