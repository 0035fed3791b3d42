// p2p-media-loader with hls.js, for index.html.

import Hls from "hls.js";
import { HlsJsP2PEngine } from "p2p-media-loader-hlsjs";

const { origin, stun, kbps, settings } = JSON.parse(decodeURIComponent(location.hash.slice(1)));
const core = {
  announceTrackers: [`ws://${origin}:8000`],
  rtcConfig: { iceServers: [{ urls: stun }] },
  isP2PUploadDisabled: kbps < settings.shareFromKbps,
  ...settings.core,
};
const hls = new (HlsJsP2PEngine.injectMixin(Hls))({ ...settings.hls, p2p: { core } });
const video = document.querySelector("video");
// hls.js gives up on some errors, and leaves it to the page to carry on.
hls.on(Hls.Events.ERROR, (/** @type {string} */ _, /** @type {{ fatal: boolean, type: string }} */ { fatal, type }) => {
  if (!fatal) return;
  if (type === Hls.ErrorTypes.MEDIA_ERROR) hls.recoverMediaError();
  else hls.startLoad();
});
hls.attachMedia(video);
hls.loadSource(`http://${origin}:8080/live.m3u8`);
