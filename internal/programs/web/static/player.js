// The page: says what is happening, and takes the viewer's choices.

import { choose } from "./cmaf.js";
import { join } from "./mesh.js";
import { chartSegment, showStats } from "./panel.js";
import { canPlay, Screen } from "./screen.js";

const $ = (id) => document.getElementById(id);
const video = $("video"), screen = new Screen(video);

// For each state, and each reason that its state's words would misdescribe: its label, and then any heading and words that cover the picture.
const WORDS = {
  joining: ["Joining", "Joining the broadcast", "Finding other viewers to receive it from."],
  queued: ["Queued", "You are in the queue", "The broadcast is full, or is not reaching you just now. It will start by itself; viewers who share get in sooner."],
  no_signal: ["No signal", "The broadcast is not coming through"],
  clock_unsure: ["Queued", "Finding out the broadcast's time"],
  base_only: ["Basic quality"],
  playing: ["Live"],
  waiting: ["Reconnecting", "The picture is not getting through", "Looking for other viewers to receive it from."],
  off_air: ["Off air", "The broadcast is off air", "Leave this page open, and it will carry on by itself when the picture returns."],
  bad_link: ["Stopped", "This link is not complete", "Ask the broadcaster for it again, and copy all of it."],
  unsupported: ["Stopped", "This browser cannot play the broadcast", "It needs WebRTC and H.264 video. Try a recent Chrome, Edge, Firefox or Safari."],
  no_video: ["No video", "This broadcast has no picture", "It carries test data, which this page is receiving and passing on."],
  failed: ["Stopped", "The player has stopped", "Reload the page to try again."],
};

// So many skips in a row are more than a hiccup, and get an explanation.
const SKIPS_EXPLAINED = 3;
// So many seconds without a connection are more than a slow start.
const HINDRANCE_EXPLAINED = 5;

let peer, meshState = "joining", reason = "", explanation = "";
let fatal; // the state that the page has stopped in, if it has
let noVideo = false, skips = 0, delay = 0; // of the latest segments
let hindrance = "", hindered = 0; // why there is no connection, and for how many seconds
let heard = false;

function show() {
  let state = fatal ?? meshState;
  if (state === "playing" || state === "base_only") {
    if (skips >= SKIPS_EXPLAINED) state = "waiting";
    else if (noVideo) state = "no_video";
  }
  const explained = state === meshState && explanation;
  const [label, heading = "", usual = ""] = explained && WORDS[reason] || WORDS[state];
  const words = explained ? `${explanation} Leave this page open, and it will play by itself.` : usual;
  const texts = { label, heading, words: (!fatal && hindered >= HINDRANCE_EXPLAINED && hindrance) || words };
  Object.assign(document.body.dataset, { state, reason });
  // A screen reader reads out whatever is set, changed or not.
  for (const [id, text] of Object.entries(texts)) if ($(id).textContent !== text) $(id).textContent = text;
  $("cover").hidden = !heading;
  video.controls = !heading;
  $("unmute").hidden = Boolean(heading) || !video.muted || heard;
}

function stop(state, error) {
  if (error) console.error(error);
  fatal ??= state;
  show();
}

const player = {
  state(name, why = "", words = "") {
    [meshState, reason, explanation] = [name, why, words];
    show();
  },
  play(segment) {
    const { layers, ladder } = segment, tracks = layers && choose(segment.base, segment.top);
    skips = layers ? 0 : skips + 1;
    if (layers) {
      [noVideo, delay] = [!tracks, segment.delay];
      $("meter").style.setProperty("--share", layers / ladder);
      $("meter").ariaLabel = $("meter").title = `Quality: ${layers} of ${ladder} layers`;
    }
    if (tracks && !canPlay()) {
      peer.leave();
      stop("unsupported");
    } else if (tracks) {
      screen.add(tracks);
    }
    chartSegment(segment);
    show();
    dispatchEvent(new CustomEvent("layermesh:segment", { detail: segment }));
  },
  stopped: (error) => stop("failed", error),
};

function everySecond() {
  if (fatal) return;
  const stats = peer.stats();
  hindrance = stats.hindrance;
  hindered = hindrance ? hindered + 1 : 0;
  showStats(stats, video, delay);
  show();
  dispatchEvent(new CustomEvent("layermesh:stats", { detail: stats }));
  setTimeout(everySecond, 1000);
}

// The choice is in Mbps, with 0 for no limit and -1 for nothing. It starts with
// a limit because sending costs a browser a lot of CPU. An embedded page may be
// refused storage, and then the choice lasts only as long as the page.
function setUpSharing() {
  const choice = $("sharing"), key = "layermesh.sharing";
  const { saveData, type } = navigator.connection ?? {};
  if (saveData || type === "cellular") choice.value = "-1";
  try {
    choice.value = localStorage.getItem(key) ?? choice.value;
  } catch {}
  const apply = () => {
    const limit = Number(choice.value) * 125000;
    $("notice").textContent = limit < 0
      ? "You are not sharing. Viewers who send you the video can see your IP address."
      : "Your upload passes this video on to other viewers, who can see your IP address.";
    peer?.setUpload(limit);
    return limit;
  };
  choice.onchange = () => {
    apply();
    try {
      localStorage.setItem(key, choice.value);
    } catch {}
  };
  return apply;
}

function showPanel(open) {
  $("panel").hidden = !open;
  $("details").ariaExpanded = open;
}

$("details").onclick = () => showPanel($("panel").hidden);
$("unmute").onclick = () => ((video.muted = false), video.focus());
// Once there has been sound, silence is the viewer's own choice.
video.onvolumechange = video.onplaying = () => {
  heard ||= !video.muted;
  show();
};

const KEYS = {
  k: () => (video.paused ? video.play() : video.pause()),
  m: () => (video.muted = !video.muted),
  f: () => (document.fullscreenElement ? document.exitFullscreen() : $("stage").requestFullscreen()),
  c: () => screen.captions.next(),
  d: $("details").onclick,
  Escape: () => showPanel(false),
};
onkeydown = (e) => {
  if (!e.ctrlKey && !e.metaKey && !e.altKey && e.target !== $("sharing")) KEYS[e.key]?.();
};

// A peer that has left cannot return, nor change to another broadcast.
onpagehide = () => peer?.leave();
onpageshow = (e) => e.persisted && location.reload();
onhashchange = () => location.reload();

const applySharing = setUpSharing(), limit = applySharing();
show();
if (![globalThis.RTCPeerConnection, globalThis.WebAssembly, globalThis.DecompressionStream].every(Boolean)) {
  stop("unsupported");
} else {
  // A peer given a limit at birth would take it for what the link can carry.
  join(location.href, Math.min(limit, 0), player).then((joined) => {
    peer = joined;
    applySharing();
    document.title = `${peer.name} · live`;
    everySecond();
  }, (error) => stop(error instanceof URIError ? "bad_link" : "failed", error));
}
