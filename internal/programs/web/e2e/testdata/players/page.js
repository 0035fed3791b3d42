// Plays a stream in one of three players, as a site would, and keeps what the player was given and what it showed.

performance.setResourceTimingBufferSize(10_000);
const settings = JSON.parse(decodeURIComponent(location.hash.slice(1)));
const version = settings.least ? "-least" : "";
/** @type {Record<string, string[]>} */
const LIBRARIES = {
  "hls.js": [`hls.js${version}/dist/hls.min.js`],
  shaka: [`shaka-player${version}/dist/shaka-player.compiled.js`],
  "video.js": [`video.js${version}/dist/video.min.js`, "videojs-contrib-eme/dist/videojs-contrib-eme.min.js"],
};
const [{ Mesh }] = await Promise.all([settings.plain || import(settings.loader), ...LIBRARIES[settings.player].map((src) =>
  new Promise((onload) => document.head.append(Object.assign(document.createElement("script"), { src: `node_modules/${src}`, async: false, onload }))))]);
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video")), global = /** @type {any} */ (window);
const getTicket = (/** @type {{ key: string }} */ { key }) => fetch(`${settings.tickets}?key=${key}`).then((answer) => answer.text());
const mesh = settings.plain ? null : new Mesh({ ...settings.mesh, ...(settings.tickets && { getTicket }) });

/** @type {{ Files: { URL: string, Sum: string }[], Errors: string[], States: string[], Warnings: string[], Stalls: string[], FirstPictureMs: number }} */
const seen = { Files: [], Errors: [], States: [], Warnings: [], Stalls: [], FirstPictureMs: 0 };

/** @type {(url: string, data: ArrayBuffer) => Promise<unknown>} */
const given = async (url, data) => {
  const sum = new Uint8Array(await crypto.subtle.digest("SHA-256", data.slice(0)));
  return seen.Files.push({ URL: url, Sum: Array.from(sum, (byte) => byte.toString(16).padStart(2, "0")).join("") });
};

const CLEARKEY = "org.w3.clearkey", { licence, behind } = settings;

/** @typedef {{ load(address: string): unknown, choose(height: number): void, estimate(): number, destroy(): unknown }} Player */

/** @type {Record<string, () => Promise<Player>>} */
const players = {
  async "hls.js"() {
    const { Hls } = global, hls = new Hls({ emeEnabled: Boolean(licence), drmSystems: { [CLEARKEY]: { licenseUrl: licence } }, ...(behind && { liveSyncDuration: behind }) });
    mesh?.attachHls(hls);
    hls.config.fLoader = class extends (hls.config.fLoader ?? hls.config.loader) {
      /** @type {(context: any, policy: unknown, callbacks: any) => void} */
      load(context, policy, callbacks) {
        const onProgress = (/** @type {any[]} */ ...news) => (given(context.url, news[2]), callbacks.onProgress?.(...news));
        super.load(context, policy, { ...callbacks, onProgress });
      }
    };
    hls.on("hlsError", (/** @type {any[]} */ ...[, { fatal, type, details, reason }]) => {
      if ((fatal || type === "networkError") && details !== "aborted") seen.Errors.push(`${details} ${reason?.split("\n")[0] ?? ""}`);
    });
    hls.attachMedia(video);
    return {
      load: (address) => hls.loadSource(address), estimate: () => hls.bandwidthEstimate, destroy: () => hls.destroy(),
      choose: (height) => (hls.loadLevel = hls.levels.findIndex((/** @type {any} */ level) => level.height === height)),
    };
  },

  async shaka() {
    const { shaka } = global, player = new shaka.Player(), { SEGMENT } = shaka.net.NetworkingEngine.RequestType;
    mesh?.attachShaka(player);
    await player.attach(video);
    player.configure({ abr: { useNetworkInformation: false }, manifest: { hls: { liveSegmentsDelay: behind || 3 } }, ...(licence && { drm: { servers: { [CLEARKEY]: licence } } }) });
    player.getNetworkingEngine().registerResponseFilter((/** @type {any[]} */ ...[type, response]) => void (type === SEGMENT && given(response.originalUri, response.data)));
    const failed = (/** @type {any} */ error) => seen.Errors.push(`${error.code} ${error.data}`);
    player.addEventListener("error", (/** @type {any} */ { detail }) => failed(detail));
    return {
      load: (address) => player.load(address).catch(failed), estimate: () => player.getStats().estimatedBandwidth, destroy: () => player.destroy(),
      choose(height) {
        player.configure("abr.enabled", false);
        player.selectVariantTrack(player.getVariantTracks().find((/** @type {any} */ track) => track.height === height));
      },
    };
  },

  async "video.js"() {
    const player = global.videojs(video, { html5: { vhs: { limitRenditionByPlayerDimensions: false, useNetworkInformationApi: false, enableLowInitialPlaylist: true } } });
    mesh?.attachVideojs(player);
    if (licence) player.eme();
    player.on("xhr-hooks-ready", () => {
      const { vhs } = player.tech(true);
      vhs.xhr = new Proxy(vhs.xhr, {
        apply: (own, _, [options, callback]) => own(options, (/** @type {any[]} */ ...[error, xhr]) => {
          if (!error && /\d\.(ts|m4s)\b/.test(options.uri)) given(options.uri, xhr.response);
          callback(error, xhr);
        }),
      });
    });
    // With DRM, the engine empties its buffer at some changes of rendition, with or without the loader.
    player.on("loadedmetadata", () => (player.tech(true).vhs.playlistController_.fastQualityChange_ = () => {}));
    player.on("error", () => seen.Errors.push(player.error().message));
    return {
      load: (src) => player.src({ src, type: "application/x-mpegURL", ...(licence && { keySystems: { [CLEARKEY]: licence } }) }),
      estimate: () => player.tech(true).vhs?.bandwidth, destroy: () => player.dispose(),
      // Disabling the others would empty the buffer.
      choose(height) {
        const { vhs } = player.tech(true);
        vhs.selectPlaylist = () => vhs.playlists.main.playlists.find((/** @type {any} */ one) => one.attributes.RESOLUTION.height === height);
      },
    };
  },
};

const inHand = () => (video.buffered.length ? video.buffered.end(video.buffered.length - 1) - video.currentTime : 0);
const fetchedAt = (/** @type {string} */ pattern) => performance.getEntriesByType("resource").find(({ name }) => name.match(pattern))?.startTime ?? 0;
const { warn } = console;
console.warn = (...words) => (`${words[0]}`.startsWith("layermesh") && seen.Warnings.push(words[0]), warn(...words));
addEventListener("error", (e) => seen.Errors.push(e.message));
addEventListener("unhandledrejection", (e) => seen.Errors.push(`${e.reason}`));
mesh?.addEventListener("state", () => seen.States.push(mesh.state));
// On a busy computer, any player may run dry just after its first picture. Until it has had 2 s in hand, the loader only passes its requests on.
let underWay = false;
video.addEventListener("timeupdate", () => (underWay ||= video.played.length > 0 && (inHand() >= 2 || Boolean(fetchedAt("/tracks|/link")))));
// After a seek to what it does not hold, a player has less than a segment, and may be told of its wait only once the seek is over.
let sought = NaN;
video.addEventListener("seeking", () => (sought = video.currentTime));
const isSeeking = () => video.seeking || Math.abs(video.currentTime - sought) < 1;
// It may also wait for its decoder. That is a stall only if there is nothing left to decode.
video.addEventListener("waiting", () => underWay && !isSeeking() && inHand() < 0.5 &&
  seen.Stalls.push(`at ${video.currentTime}, after ${seen.Files.at(-1)?.URL}, and these seconds, with what it had: ${course.slice(-12).join(", ")}`));
let dryAt = 0, dryMs = 0;
video.addEventListener("waiting", () => underWay && inHand() < 0.5 && (dryAt ||= performance.now()));
video.addEventListener("playing", () => {
  if (dryAt) dryMs += performance.now() - dryAt;
  dryAt = 0;
});
/** @type {string[]} */
const course = [];
setInterval(() => course.push(`${(performance.now() / 1000).toFixed(1)} ${inHand().toFixed(1)} ${mesh?.state ?? ""}`), 1000);

const player = await players[settings.player]();
video.addEventListener("playing", () => (seen.FirstPictureMs ||= performance.now()));
const report = () => ({
  ...seen, Mesh: mesh?.stats(), Time: video.currentTime, InHand: inHand(), Frames: video.getVideoPlaybackQuality().totalVideoFrames,
  DryMs: dryMs + (dryAt && performance.now() - dryAt), Height: video.videoHeight, Keys: Boolean(video.mediaKeys), Estimate: global.gone ? 0 : player.estimate() || 0,
});
const bar = (/** @type {string} */ id) => document.querySelector(".layermesh-sharing")?.shadowRoot?.getElementById(id);
Object.assign(window, { bar, fetchedAt, mesh, own: player, picture: video, report });
player.load(settings.source);
if (settings.post) setInterval(() => navigator.sendBeacon(settings.post, JSON.stringify(report())), 500);
