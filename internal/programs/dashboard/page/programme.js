// The matches, and the operator's orders about them.
import { $, ask, capital, element, PATIENCE_MS } from "./common.js";

/** @import { Listing, Match } from "./state.js" */
/** @typedef {{title?: string, planned?: string}} Fields */
/** @typedef {Fields & {action: string, match?: number, was?: Fields}} Order The origin refuses it unless the match is still as it was. */

// The origin carries out no order that is older than LIFE_MS, so after PATIENCE_MS nothing more can come of one.
const LIFE_MS = 10_000;

const form = /** @type {HTMLFormElement} */ ($("#plan"));
const [title, planned] = /** @type {HTMLInputElement[]} */ ([$("#title"), $("#planned")]);

/** @type {Match | undefined} The one that the form is changing, as the operator last saw it there. */
let editing;
let filled = { title: "", planned: "" }; // what the form began with
/** @type {Set<keyof Fields>} The fields that another has changed meanwhile, so that even what they began with is an edit. */
const contested = new Set();
let warned = ""; // what the form held when the operator was told of that
/** @type {Match[]} */
let matches = [];
let ahead = 0; // the broadcast's clock, of performance.now()
let shown = ""; // the list is left alone until it changes, so that its buttons keep the focus
/** @type {Map<string, HTMLElement>} The orders that are on their way, each with the line for its answer. */
const pending = new Map();

const name = (/** @type {Match} */ m) => m.title || "Untitled broadcast";
const begins = (/** @type {Match} */ m) =>
  new Date(m.start ?? m.planned ?? "").toLocaleString(undefined, { weekday: "short", day: "numeric", month: "short", hour: "numeric", minute: "2-digit", timeZoneName: "short" });
const entered = () => ({ title: title.value, planned: new Date(planned.value).toJSON() });
const typed = () => JSON.stringify([editing?.id, title.value, planned.value]);

/**
 * Replaces the answers to earlier orders.
 * @param {...HTMLElement} lines
 */
function answer(...lines) {
  $("#refusal").replaceChildren(...pending.values(), ...lines);
  $("#refusal").lastElementChild?.scrollIntoView({ block: "nearest" });
}

/**
 * Sends an order, shows its answer, and reports whether it was carried out. One that is on its way already is taken for a double click.
 * @param {Order} order
 * @param {string} done what to say if it was
 */
async function give(order, done) {
  const key = JSON.stringify(order), line = Object.assign(element("span", "Waiting for the origin…"), { className: "calm" });
  if (pending.has(key)) return false;
  pending.set(key, line);
  answer();
  const body = JSON.stringify({ ...order, expires: new Date(performance.now() + ahead + LIFE_MS) });
  const refusal = await ask("programme", { method: "PATCH", body, signal: AbortSignal.timeout(PATIENCE_MS) })
    .then(async (response) => (response.ok ? "" : `${capital((await response.text()).trim() || `error ${response.status}`)}.`))
    .catch(() => "The origin did not answer. See the list before you try again.");
  pending.delete(key);
  Object.assign(line, { textContent: refusal || done, className: refusal ? "" : "calm" });
  return !refusal;
}

/**
 * Gives the form's order, and then empties the form, unless the operator has gone on to something else.
 * @param {Order} order
 * @param {string} done
 */
async function submit(order, done) {
  const sent = typed();
  if ((await give(order, `${done} “${title.value}”.`)) && typed() === sent) edit();
}

/**
 * Sends only what was edited. A newer change to the same field is shown first, and pressing Save again does not get past that.
 * @param {Match} was
 */
function save(was) {
  const fields = /** @type {const} */ (["title", "planned"]).filter((field) => contested.has(field) || ({ title, planned })[field].value !== filled[field]);
  const only = (/** @type {Fields} */ from) => Object.fromEntries(fields.map((field) => [field, from[field]]));
  const now = matches.find((m) => m.id === was.id) ?? was;
  const clashes = fields.filter((field) => now[field] !== was[field]);
  if (!fields.length) {
    answer();
    edit();
  } else if (clashes.length || warned === typed()) {
    for (const field of clashes) contested.add(field);
    warn(now);
  } else {
    submit({ action: "change", match: was.id, ...only(entered()), was: only(was) }, "Saved");
  }
}

/** @param {Match} now */
function warn(now) {
  [editing, warned] = [now, typed()];
  const replace = element("button", "Replace it");
  replace.onclick = ({ detail: clicks }) => {
    if (clicks > 1) return; // the first of them was for Save, before this was there
    warned = "";
    form.requestSubmit();
  };
  answer(element("span", `Match ${now.id} has been changed meanwhile, to “${name(now)}”, ${begins(now)}. `, replace));
}

/** @param {Match} [match] or none, to empty the form */
function edit(match) {
  [editing, warned] = [match, ""];
  contested.clear();
  form.reset();
  [$("#submit").textContent, $("#now").hidden, $("#discard").hidden] = [match ? "Save" : "Schedule", Boolean(match), !match];
  planned.disabled = Boolean(match && match.state !== "scheduled");
  if (!match) return;
  const at = new Date(match.planned ?? NaN);
  title.value = match.title;
  planned.valueAsNumber = at.setSeconds(0, 0) - 60_000 * at.getTimezoneOffset();
  filled = { title: title.value, planned: planned.value };
  title.focus();
}

/**
 * @param {Match} m
 * @param {boolean} onAir
 */
function row(m, onAir) {
  /** @type {(label: string, act: () => unknown, className?: string) => HTMLElement} */
  const button = (label, onclick, className = "") => Object.assign(element("button", label), { onclick, className, ariaLabel: `${label}: ${name(m)}` });
  /** @type {(action: string, done: string, question: string, was?: Fields) => () => unknown} */
  const order = (action, done, question, was) => () => confirm(question) && give({ action, match: m.id, was }, `${done} “${name(m)}”.`);
  const was = { title: m.title, planned: m.planned }, held = m.state === "live" && !onAir;
  const buttons = [button("Edit", () => (answer(), edit(m)))];
  if (m.state !== "scheduled") buttons.unshift(button("Summary", () => location.assign(`summary?match=${m.id}`)));
  if (m.state === "live") buttons.push(button("End", order("end", "Ended", `End “${name(m)}” for every viewer?`), "grave"));
  if (m.state === "scheduled") buttons.push(button("Cancel", order("cancel", "Cancelled", `Take “${name(m)}” off the programme?`, was)));
  if (m.state === "scheduled" || held) buttons.push(button("Start", order("start", "Started", `Put “${name(m)}” on air now?`, was), "main"));
  const about = element("span", element("bdi", name(m)), element("small", `Match ${m.id} · ${begins(m)}`)), state = held ? "held" : m.state;
  return Object.assign(element("li", element("b", capital(state)), about, element("span", ...buttons)), { className: state });
}

/** @param {Listing | null} listing */
export function showProgramme(listing) {
  $("#channel").hidden = !listing;
  if (!listing) return;
  [matches, ahead] = [listing.matches, Date.parse(listing.now) - performance.now()];
  const next = JSON.stringify([listing.on_air, matches]);
  if (next === shown) return;
  shown = next;
  const of = (/** @type {string} */ state) => matches.filter((m) => m.state === state);
  $("#matches").replaceChildren(...[...of("live"), ...of("scheduled"), ...of("ended").reverse()].map((m) => row(m, listing.on_air)));
  $("#unplanned").hidden = listing.matches.length > 0 || !listing.on_air;
  $("#monitor h2").textContent = listing.on_air ? "Going out" : "From the encoder, not going out";
  $("#monitor").classList.toggle("live", listing.on_air);
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  if (editing) save(editing);
  else submit({ action: "schedule", ...entered() }, "Scheduled");
});
$("#now").onclick = () => title.reportValidity() && confirm(`Put “${title.value}” on air now?`) && submit({ action: "start", title: title.value }, "Started");
$("#discard").onclick = () => (answer(), edit());
