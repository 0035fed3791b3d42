// Polls the origin once a second, and shows what it says.
import { spark, stack } from "./charts.js";

const POLL_MS = 1000;
const PROMISE = 0.99; // of base segments on time
const TIGHT = 0.2; // spare capacity under which newcomers may soon be queued
const UNKNOWN = ["unknown"];
const MBPS = 125_000; // in bytes a second

const STATUSES = {
  on_air: ["On air", "good"],
  no_feed: ["No feed", "warn"],
  recovering: ["Recovering", "warn"],
  failing: ["Failing", "bad"],
  unreachable: ["Unreachable", "bad"],
};
const [JOINING, QUEUED, BASE_ONLY, PLAYING, OFF_AIR] = [0, 1, 2, 3, 4];
const STATES = [
  [PLAYING, "Playing", "var(--good)"],
  [BASE_ONLY, "Base only", "var(--calm)"],
  [JOINING, "Joining", "var(--dim)"],
  [QUEUED, "Queued", "var(--warn)"],
  [OFF_AIR, "Off air", "var(--bad)"],
];

const $ = (id) => document.getElementById(id);
const element = (tag, text = "") => Object.assign(document.createElement(tag), { textContent: text });
const count = (n) => Math.round(n).toLocaleString("en");
const compact = (n) => n.toLocaleString("en", { notation: "compact", maximumFractionDigits: 1 });
// Rounded down, so that nothing short of perfect reads as 100%.
const percent = (share, digits) => [(Math.floor(share * 10 ** (digits + 2) + 1e-6) / 10 ** digits).toFixed(digits), "%"];

function scaled(v, units) {
  const i = Math.min(Math.max(Math.floor(Math.log10(v) / 3), 0), units.length - 1);
  return [String(Number((v / 1000 ** i).toPrecision(3))), units[i]];
}
const rate = (bytes) => scaled(bytes / 125, ["kbps", "Mbps", "Gbps", "Tbps"]);
const size = (bytes) => scaled(bytes / 1e6, ["MB", "GB", "TB", "PB"]);

// From indigo for the base alone to green for every layer.
function layerColour(layers, of) {
  const t = of > 1 ? (layers - 1) / (of - 1) : 1;
  return layers ? `oklch(${0.52 + 0.29 * t} ${0.18 - 0.04 * t} ${285 - 115 * t})` : "var(--none)";
}

let state;
let points = [];

// The charts widen with the history, so that a young broadcast fills them.
const span = () => Math.max(points.at(-1).at_ms - points[0].at_ms, 30_000);

function showStatus(status, problem) {
  const [text, tone] = STATUSES[status];
  // Screen readers announce every write to these two.
  if ($("status").textContent !== text) $("status").textContent = text;
  if ($("problem").textContent !== problem) $("problem").textContent = problem;
  $("status").className = $("problem").className = tone;
  $("problem").hidden = !problem;
  document.querySelector("main").classList.toggle("stale", status === "unreachable");
  document.title = `${text} · ${$("name").textContent}`;
}

function showHeader() {
  $("name").textContent = state.name;
  $("facts").textContent = `${state.seq ? `Segment ${count(state.seq)}` : "No segments yet"} · ${state.delay_ms / 1000} s behind live`;
  $("watch").href = state.link;
  showStatus(state.status, state.problem);
  if ($("actions").children.length) return;
  state.actions?.forEach(({ label }, i) => {
    const button = $("actions").appendChild(element("button", label));
    button.onclick = () => confirmed(button, "Started", ask(`actions/${i}`, { method: "POST" }).then(checked));
  });
}

function tile(id, { figure, note, tone = "", value, top = 1 }) {
  const [number, unit] = figure || ["–"];
  $(id).className = tone;
  $(id).querySelector("b").replaceChildren(number, element("small", unit));
  $(id).querySelector("p").textContent = note;
  spark($(id).querySelector("svg"), points, span(), value, top);
}

function showTiles(now) {
  const known = now.reports > 0;
  const margin = now.margin ? `±${count(now.margin)} · ` : "";
  const queued = now.states[QUEUED];
  const atRelays = now.at_relays ? ` · ${count(now.at_relays)} at relays` : "";
  const waiting = now.queued_at_relays ? `${count(now.queued_at_relays)} waiting at relays` : queued ? "waiting for room" : "nobody is waiting";
  const saved = (p) => Math.max(p.played - p.upload, 0);
  tile("audience", {
    figure: [count(now.audience)], note: `${margin}${count(state.children)} fed by the origin${atRelays}`, value: (p) => p.audience,
  });
  tile("base", {
    figure: known ? percent(now.base_on_time, 2) : UNKNOWN, note: known ? "the promise is 99%" : "no fresh reports",
    value: (p) => (p.reports ? p.base_on_time : null),
    tone: !known ? "warn" : now.base_on_time >= PROMISE ? "good" : "bad",
  });
  tile("queued", {
    figure: [count(queued)], note: waiting, value: (p) => p.states[QUEUED],
    tone: queued || now.queued_at_relays ? "warn" : "",
  });
  tile("spare", {
    figure: known ? percent(now.spare, 0) : UNKNOWN, note: "of upload, after the base", value: (p) => (p.reports ? p.spare : null),
    tone: known && now.spare < TIGHT ? "warn" : "",
  });
  tile("upload", {
    figure: rate(now.upload), note: `of ${rate(state.upload_limit).join(" ")} allowed`, value: (p) => p.upload,
    top: state.upload_limit,
  });
  tile("saved", {
    figure: now.played > 0 && percent(saved(now) / now.played, 2), value: saved,
    note: `${rate(saved(now)).join(" ")} · ${size(state.saved_bytes).join(" ")} so far`,
  });
}

function bars(id, total, rows) {
  $(id).replaceChildren(...rows.map(([name, detail, viewers, colour]) => {
    const [row, bar] = [element("div"), element("i")];
    bar.style.setProperty("--colour", colour);
    bar.style.setProperty("--share", `${(100 * viewers) / (total || 1)}%`);
    row.append(element("span", name), element("small", detail), element("span", count(viewers)), bar);
    return row;
  }));
}

function showCharts(now) {
  const ladder = state.layers_kbps;
  const bands = now.layers.map((_, n) => ({ n, value: (p) => p.layers[n], colour: layerColour(n, ladder.length) })).reverse();
  stack($("viewers"), points, span(), bands, compact, 1);
  stack($("traffic"), points, span(), [
    { value: (p) => p.upload, colour: "var(--warn)" },
    { value: (p) => Math.max(p.played - p.upload, 0), colour: "var(--calm)" },
  ], (v) => rate(v).join(" "), MBPS);

  bars("layers", now.audience, bands.map(({ n, colour }) => {
    const kbps = ladder.slice(0, n).reduce((a, b) => a + b, 0);
    return [["No picture", "Base"][n] ?? `${n} layers`, n ? rate(kbps * 125).join(" ") : "", now.layers[n], colour];
  }));
  bars("states", now.audience, STATES.map(([i, name, colour]) => [name, "", now.states[i], colour]));
}

function draw() {
  if (!points.length) return;
  showTiles(points.at(-1));
  showCharts(points.at(-1));
}

function checked(response) {
  if (!response.ok) throw new Error(response.statusText);
  return response;
}

// confirmed shows on a button, for a moment, how its work went.
async function confirmed(button, done, work) {
  const label = button.textContent;
  button.disabled = true;
  button.textContent = await work.then(() => done, () => "Failed");
  setTimeout(() => Object.assign(button, { textContent: label, disabled: false }), 1500);
}

async function poll() {
  try {
    await refresh();
  } catch {
    showStatus("unreachable", "The origin is not answering. These figures are old; the page will catch up when it returns.");
  }
  setTimeout(poll, POLL_MS);
}

// The page's own address may hold the token, and fetch refuses one that does. The browser still sends it.
function ask(path, options) {
  return fetch(new URL(path, location.origin + location.pathname), options);
}

async function refresh() {
  const signal = AbortSignal.timeout(3 * POLL_MS);
  const next = await checked(await ask(`state?after=${points.at(-1)?.at_ms ?? 0}`, { signal })).json();
  if (!next.status) return; // nothing has been recorded yet
  if (next.name !== state?.name) points = [];
  state = next;
  points.push(...state.points);
  points = points.filter((p) => p.at_ms >= points.at(-1).at_ms - state.span_ms);
  showHeader();
  draw();
}

// A page served without TLS from another machine has no clipboard.
$("copy").hidden = !navigator.clipboard;
$("copy").onclick = () => confirmed($("copy"), "Copied", navigator.clipboard.writeText(state.link));
addEventListener("resize", draw);
poll();
