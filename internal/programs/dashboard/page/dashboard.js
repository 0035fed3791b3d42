// Polls the origin once a second, and shows what it says. The verdict is the origin's: this page decides nothing but
// whether the origin answers.
import { showAsIs } from "./asis.js";
import { spark, stack } from "./charts.js";
import { $, ask, capital, element, PATIENCE_MS } from "./common.js";
import { playPreview } from "./preview.js";
import { showProgramme } from "./programme.js";

/** @import { Point, State, Verdict } from "./state.js" */

const POLL_MS = 1000;
const PROMISE = 0.99; // of base segments on time
const TIGHT = 0.2; // spare capacity under which newcomers may soon be queued
const UNKNOWN = ["–", ""];
const MBPS = 125_000; // in bytes a second

/** @type {[(p: Point) => number, string, string][]} */
const STATES = [
  [(p) => p.playing, "Playing", "var(--good)"],
  [(p) => p.base_only, "Base only", "var(--calm)"],
  [(p) => p.joining, "Joining", "var(--dim)"],
  [(p) => p.waiting + p.queued_at_relays, "Waiting for room", "var(--warn)"],
  [(p) => p.unreached + p.lapsed, "Cannot connect", "var(--bad)"],
  [(p) => p.off_air, "Off air", "var(--none)"],
];

const count = (/** @type {number} */ n) => Math.round(n).toLocaleString("en");
const compact = (/** @type {number} */ n) => n.toLocaleString("en", { notation: "compact", maximumFractionDigits: 1 });
const rate = (/** @type {number} */ bytes) => scaled(bytes / 125, ["kbps", "Mbps", "Gbps", "Tbps"]);
const kbps = (/** @type {number} */ n) => rate(n * 125).join(" ");
const size = (/** @type {number} */ bytes) => scaled(bytes / 1e6, ["MB", "GB", "TB", "PB"]);
const balance = (/** @type {number} */ bytes) => `${size(Math.abs(bytes)).join(" ")}${bytes < 0 ? " lost" : ""}`;
const dark = (/** @type {Point} */ p) => p.layers[0];
/** Joins those parts of a note that apply. */
const list = (/** @type {unknown[]} */ ...parts) => parts.filter(Boolean).join(" · ");

/**
 * Rounds down, so that nothing short of perfect reads as 100%.
 * @param {number} share
 * @param {number} digits
 */
function percent(share, digits) {
  return [(Math.floor(share * 10 ** (digits + 2) + 1e-6) / 10 ** digits).toFixed(digits).replace("-", "−"), "%"];
}

/**
 * @param {number} v
 * @param {string[]} units
 */
function scaled(v, units) {
  const i = Math.min(Math.max(Math.floor(Math.log10(v) / 3), 0), units.length - 1);
  return [String(Number((v / 1000 ** i).toPrecision(3))), units[i]];
}

/**
 * From indigo for the base alone to green for every layer.
 * @param {number} layers
 * @param {number} of
 */
function layerColour(layers, of) {
  const t = of > 1 ? (layers - 1) / (of - 1) : 1;
  return layers ? `oklch(${0.52 + 0.29 * t} ${0.18 - 0.04 * t} ${285 - 115 * t})` : "var(--none)";
}

/** @type {State | undefined} */
let latest;
/** @type {Point[]} */
let points = [];

// The charts widen with the history, so that a young broadcast fills them.
const span = () => Math.max(points[points.length - 1].at_ms - points[0].at_ms, 30_000);

/** @param {Verdict} verdict */
function showVerdict({ level, title, findings }) {
  // Screen readers announce every write to these, so figures that change each second are not announced.
  if ($("#status").textContent !== title) $("#status").textContent = title;
  const causes = findings.map((f) => f.cause).join(" ");
  $("#problem").ariaLive = causes === $("#problem").dataset.causes ? "off" : "polite";
  $("#problem").dataset.causes = causes;
  const lines = findings.map((f) => Object.assign(element("p", element("b", f.text), element("span", f.remedy)), { className: f.level }));
  const shown = $("#problem").children;
  if (lines.length !== shown.length || lines.some((line, i) => !line.isEqualNode(shown[i]))) $("#problem").replaceChildren(...lines);
  $("#status").className = level;
  document.title = `${title} · ${$("#name").textContent}`;
}

/**
 * Says why the figures are old.
 * @param {number} [status] of the answer, if there was one
 */
function showFailure(status) {
  const [title, text, remedy] = status === 401
    ? ["Token refused", "The origin is running, but refuses this page's token.", "Reload the page, and give the origin's admin.token as the password."]
    : ["Unreachable", status ? `The origin's address answers with error ${status}.` : "The origin is not answering.",
      "Check that it is running, and any tunnel to it. This page will catch up when it returns."];
  showVerdict({ level: "bad", title, findings: [{ cause: title, level: "bad", text, remedy }] });
  $("#base").className = "";
  $("main").className = "stale";
}

/** @param {State} state */
function showHeader(state) {
  $("#name").textContent = state.name;
  const behind = state.behind_ms ? Math.round(state.behind_ms / 1000) : `at least ${state.delay_ms / 1000}`;
  document.body.classList.toggle("as-is", Boolean(state.as_is));
  $("#facts").textContent = state.as_is ? "Your own stream, shared as it is" : list(state.seq ? `Segment ${count(state.seq)}` : "No segments yet", `${behind} s behind live`);
  $("#watch").setAttribute("href", state.link);
  $("#summary").hidden = !state.summary;
  $("main").className = "";
  showVerdict(state.verdict);
  if ($("#actions").children.length) return;
  state.actions?.forEach(({ label }, i) => {
    const button = $("#actions").appendChild(element("button", label));
    button.onclick = () => confirmed(button, async () => {
      const response = await ask(`actions/${i}`, { method: "POST", signal: AbortSignal.timeout(PATIENCE_MS) });
      if (response.status === 409) return (await response.text()).trim();
      return response.ok ? "Started" : "Failed";
    });
  });
}

/**
 * @param {string} id
 * @param {{figure: string[], note: string, tone?: string, value: (p: Point) => number | null, top?: number}} contents
 */
function tile(id, { figure: [number, unit = ""], note, tone = "", value, top = 1 }) {
  $(id).className = tone;
  $(`${id} b`).replaceChildren(number, element("small", unit));
  $(`${id} p`).textContent = note;
  spark($(`${id} svg`), points, span(), value, top);
}

/**
 * Accounts for everyone who has no picture.
 * @param {Point} p
 */
function whyDark(p) {
  const reasons = {
    joining: p.joining, "waiting for room": p.waiting, "waiting at relays": p.queued_at_relays,
    "cannot connect": p.unreached, "no ticket": p.lapsed, "off air": p.off_air,
  };
  const skipping = dark(p) - Object.values(reasons).reduce((a, b) => a + b);
  return list(...Object.entries({ ...reasons, "missed the last segment": skipping }).map(([why, n]) => n > 0 && `${count(n)} ${why}`));
}

/**
 * @param {State} state
 * @param {Point} now
 */
function showTiles(state, now) {
  const onTime = state.on_air ? now.base_on_time : null; // reports are seconds old
  const unknown = !state.on_air ? "off air" : now.reports ? "viewers are starting" : "no fresh reports";
  const dropping = state.verdict.findings.some((f) => f.cause === "feed_dropping");
  const basis = dropping ? "of what was not dropped" : "the promise is 99%";
  tile("#audience", {
    figure: [count(now.audience)], value: (p) => p.audience,
    note: list(now.margin && `±${count(now.margin)}`, `${count(now.children)} fed by the origin`, now.at_relays && `${count(now.at_relays)} at relays`),
  });
  tile("#base", {
    figure: onTime === null ? UNKNOWN : percent(onTime, 2), note: onTime === null ? unknown : basis, value: (p) => p.base_on_time,
    tone: onTime !== null && onTime < PROMISE ? "bad" : state.verdict.level === "good" ? "good" : "",
  });
  tile("#dark", {
    figure: [count(dark(now))], value: dark, note: whyDark(now) || "nobody is waiting",
    tone: onTime !== null && dark(now) - now.joining > (1 - PROMISE) * now.audience ? "warn" : "",
  });
  tile("#spare", {
    figure: now.spare === null ? UNKNOWN : percent(now.spare, 0), note: "of upload, after the base", value: (p) => p.spare,
    tone: now.spare !== null && now.spare < TIGHT ? "warn" : "",
  });
  tile("#upload", {
    figure: rate(now.upload), value: (p) => p.upload, top: state.upload_limit,
    note: list(`of ${rate(state.upload_limit).join(" ")} allowed`, now.relay_upload && `relays send ${rate(now.relay_upload).join(" ")}`),
  });
  const { as_is } = state, uncounted = as_is?.showing.uncounted_s;
  const loss = as_is ? "the CDN sends more than with no mesh" : "servers send more than is watched";
  $("#saved h2").textContent = as_is ? "CDN bytes saved" : "Bandwidth saved";
  tile("#saved", {
    // With next to nobody in the mesh, what the encoders fetch is a loss that is no share of anything.
    figure: now.saved === null || as_is && now.saved < -1 ? UNKNOWN : percent(now.saved, 1),
    value: (p) => p.saved && Math.max(p.saved, 0),
    note: list(Number(now.saved) < 0 && loss, as_is?.known === false && "not known while viewers are being counted",
      `${balance((as_is ?? state).saved_bytes)} so far`, uncounted && `${count(uncounted)} s were not counted`, kept(now)),
    tone: Number(now.saved) < 0 ? "warn" : "",
  });
}

/** @param {Point} now */
function kept({ in_site, in_provider }) {
  if (!in_provider) return false;
  const inSites = `${percent(Number(in_site), 0).join("")} stays inside sites`;
  return in_provider === in_site ? inSites : `${inSites}, ${percent(in_provider, 0).join("")} inside providers`;
}

/**
 * @param {string} id
 * @param {number} total
 * @param {[name: string, detail: string, viewers: number, colour: string][]} rows
 */
function bars(id, total, rows) {
  $(id).replaceChildren(...rows.map(([name, detail, viewers, colour]) => {
    const bar = element("i");
    bar.style.setProperty("--colour", colour);
    bar.style.setProperty("--share", `${(100 * viewers) / (total || 1)}%`);
    return element("div", element("span", name), element("small", detail), element("span", count(viewers)), bar);
  }));
}

/**
 * @param {State} state
 * @param {Point} now
 */
function showLadder({ ladder }, now) {
  stack($("#picture"), points, span(), [
    { value: (p) => p.shown, colour: "var(--calm)" },
    { value: (p) => p.carried - p.shown, colour: "var(--none)" },
  ], (v) => rate(v).join(" "), MBPS);
  $("#ladder b").textContent = ladder.renditions_kbps?.map(kbps).join(" + ") ?? "–";
  $("#rates").textContent = now.carried ? `Each viewer sees ${rate(now.shown).join(" ")}, of ${rate(now.carried).join(" ")} carried.` : "";
  $("#why").textContent = ladder.renditions_kbps ? ladder.why : "There is none until an encoder sends video.";
}

/**
 * @param {State} state
 * @param {Point} now
 */
function showCharts(state, now) {
  const ladder = state.layers_kbps ?? []; // there is none before the first feed
  const bands = [0, ...ladder].map((_, n) => ({
    n, value: (/** @type {Point} */ p) => p.layers[n] ?? 0, colour: layerColour(n, ladder.length),
  })).reverse();
  stack($("#viewers"), points, span(), bands, compact, 1);
  stack($("#traffic"), points, span(), [
    { value: (p) => p.upload, colour: "var(--warn)" },
    { value: (p) => p.relay_upload, colour: "var(--relay)" },
    { value: (p) => p.cdn_upload, colour: "var(--cdn)" },
    { value: (p) => Math.max(p.watched - p.upload - p.relay_upload - p.cdn_upload, 0), colour: "var(--calm)" },
  ], (v) => rate(v).join(" "), MBPS);

  const shown = [0, ...state.ladder.shown_kbps];
  bars("#layers", now.audience, bands.filter(({ n, value }) => !n || shown[n] || value(now)).map(({ n, value, colour }) => (
    [["No picture", "Base"][n] ?? `${n} layers`, shown[n] ? kbps(shown[n]) : "", value(now), colour]
  )));
  showLadder(state, now);
  bars("#states", now.audience, STATES.map(([value, name, colour]) => [name, "", value(now), colour]));
}

/**
 * @param {State} state
 * @param {Point} now
 */
function showMachines({ encoders, members, relays, cdn, self, status, as_is }, now) {
  /** @type {(role: string, name: string, doing: string, well: boolean) => HTMLElement} */
  const row = (role, name, doing, well) =>
    Object.assign(element("div", element("b", role), element("span", name), element("small", doing)), { className: well ? "" : "warn" });
  const seconds = (/** @type {number} */ ns) => `${(ns / 1e9).toFixed(1)} s`;
  const rows = [
    ...(encoders ?? []).map((e) => row(e.lost ? "Lost encoder" : e.main ? "Main encoder" : status === "off_air" ? "Encoder" : "Standby", e.from,
      e.lost ? "not sending" : as_is ? "sending files" : `in the last 30 s, ${seconds(e.dropped_ns)} dropped and ${seconds(e.frozen_ns)} frozen`, !e.lost)),
    ...(members ?? []).map((m) => row(m.leader && m.status ? "Leader" : "Member", m.address + (m.address === self ? " (this one)" : ""),
      m.status ? list(m.status.replace("_", " "), `feeds ${count(m.children)}`, rate(m.upload).join(" ")) : "does not answer",
      ["on_air", "no_feed", "off_air"].includes(m.status))),
    ...(relays ?? []).map((r) => row("Relay", r.name,
      r.silent ? "does not answer" : list(!r.ok && "no stream", `serves ${count(r.children)}`, r.queued && `${count(r.queued)} waiting`, rate(r.upload).join(" ")), r.ok)),
  ];
  if (cdn.address) {
    rows.push(row("CDN", cdn.address, list(cdn.problem && "no stream", rate(now.cdn_upload).join(" "), cdn.cap && `capped at ${rate(cdn.cap).join(" ")}`), !cdn.problem));
  }
  $("#machines").replaceChildren(...rows);
  $("#servers").hidden = !rows.length;
}

function draw() {
  if (!latest || !points.length || $("main").className === "stale") return;
  showTiles(latest, points[points.length - 1]);
  showCharts(latest, points[points.length - 1]);
  showMachines(latest, points[points.length - 1]);
  if (latest.as_is) showAsIs(latest.as_is, { count, rate, balance });
}

/**
 * Shows on a button, for a moment, how its work went.
 * @param {HTMLElement} button
 * @param {() => Promise<string>} work
 */
async function confirmed(button, work) {
  const label = button.textContent;
  button.toggleAttribute("disabled", true);
  const outcome = await work().catch(() => "Failed");
  button.textContent = capital(outcome);
  setTimeout(() => Object.assign(button, { textContent: label, disabled: false }), 2000);
}

/** @param {State} state */
function show(state) {
  // The history is another's if the broadcast is, or if its clock has been set back.
  if (state.name !== latest?.name || state.at_ms < latest.at_ms) points = [];
  if (state.programme && !state.as_is && !latest) playPreview();
  latest = state;
  points = [...points, ...state.points].filter((p) => p.at_ms >= state.at_ms - state.span_ms);
  showHeader(state);
  showProgramme(state.programme);
  draw();
}

async function poll() {
  try {
    const response = await ask(`state?after=${points.at(-1)?.at_ms ?? 0}`, { signal: AbortSignal.timeout(3 * POLL_MS) });
    const state = response.ok && /** @type {State} */ (await response.json());
    if (!state) showFailure(response.status);
    else if (state.status) show(state); // or nothing has been recorded yet
  } catch {
    // A browser whose token is refused asks its user for another, and meanwhile gives no answer. /healthz needs none.
    const running = await ask("healthz", { signal: AbortSignal.timeout(POLL_MS) }).then((r) => r.json()).catch(() => null);
    showFailure(running?.status ? 401 : undefined);
  }
  setTimeout(poll, POLL_MS);
}

// A page served without TLS from another machine has no clipboard.
$("#copy").hidden = !navigator.clipboard;
$("#copy").onclick = () => confirmed($("#copy"), () => navigator.clipboard.writeText(latest?.link ?? "").then(() => "Copied"));
addEventListener("resize", draw);
poll();
