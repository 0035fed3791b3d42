// The details: layers, neighbours and traffic.

// How many segments the chart shows, and how many seconds a rate is averaged over.
const SHOWN = 40, AVERAGED = 5;

const set = (id, text) => (document.getElementById(id).textContent = text);
const mbps = (bytes, ms) => `${(ms > 0 ? (bytes * 8) / 1000 / ms : 0).toFixed(1)} Mbps`;
const size = (bytes) => (bytes < 1e9 ? `${(bytes / 1e6).toFixed(0)} MB` : `${(bytes / 1e9).toFixed(1)} GB`);

const chart = document.getElementById("chart");
chart.append(...Array.from({ length: SHOWN }, () => document.createElement("i")));

export function chartSegment({ layers, ladder }) {
  const bar = chart.firstChild;
  bar.className = layers ? "played" : "skipped";
  bar.style.height = `${layers ? (100 * layers) / ladder : 100}%`;
  chart.append(bar);
  set("layers", layers ? `${layers} of ${ladder}` : "skipped");
}

const samples = [];

// showStats is called once a second.
export function showStats(s, video, delay) {
  const now = { at: performance.now(), received: s.fromOrigin + s.fromPeers, served: s.served };
  if (samples.push(now) > AVERAGED + 1) samples.shift();
  const [then] = samples;
  set("picture", video.videoHeight ? `${video.videoWidth} × ${video.videoHeight}` : "–");
  set("delay", delay ? `${delay.toFixed(1)} s` : "–");
  set("skipped", `${s.skipped} of ${s.played + s.skipped}`);
  set("parents", s.parents);
  set("children", s.children);
  set("down", `${mbps(now.received - then.received, now.at - then.at)} · ${size(now.received)}`);
  set("up", `${mbps(now.served - then.served, now.at - then.at)} · ${size(now.served)}`);
  set("from-peers", now.received ? `${Math.round((100 * s.fromPeers) / now.received)}%` : "–");
}
