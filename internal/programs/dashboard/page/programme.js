// The matches, and the operator's orders about them.
import { $, ask, capital, element } from "./common.js";

/** @import { Listing, Match } from "./state.js" */
/** @typedef {{action: string, match?: number, title?: string, planned?: Date}} Order */

const form = /** @type {HTMLFormElement} */ ($("#plan"));
const [title, planned] = /** @type {HTMLInputElement[]} */ ([$("#title"), $("#planned")]);

/** @type {Match | undefined} The one that the form is changing. */
let editing;
let shown = ""; // the list is left alone until it changes, so that its buttons keep the focus
let busy = false;

const name = (/** @type {Match} */ m) => m.title || "Untitled broadcast";
const date = (/** @type {string} */ time) =>
  new Date(time).toLocaleString(undefined, { weekday: "short", day: "numeric", month: "short", hour: "numeric", minute: "2-digit", timeZoneName: "short" });

/**
 * Sends an order, and reports whether it was carried out. One that is given while another is on its way is taken for a double click.
 * @param {Order} order
 */
async function give(order) {
  if (busy) return false;
  busy = true;
  $("#refusal").textContent = "";
  try {
    const response = await ask("programme", { method: "PATCH", body: JSON.stringify(order) });
    if (!response.ok) $("#refusal").textContent = `${capital((await response.text()).trim())}.`;
    return response.ok;
  } catch {
    $("#refusal").textContent = "The origin did not answer. See the list before you try again.";
    return false;
  } finally {
    busy = false;
  }
}

/** @param {Match} [match] or none, to empty the form */
function edit(match) {
  editing = match;
  form.reset();
  [$("#submit").textContent, $("#now").hidden, $("#discard").hidden] = [match ? "Save" : "Schedule", Boolean(match), !match];
  planned.disabled = Boolean(match && match.state !== "scheduled");
  if (!match) return;
  const at = new Date(match.planned ?? NaN);
  title.value = match.title;
  planned.valueAsNumber = at.setSeconds(0, 0) - 60_000 * at.getTimezoneOffset();
  title.focus();
}

/** @param {Match} m */
function row(m) {
  /** @type {(label: string, act: () => unknown, className?: string) => HTMLElement} */
  const button = (label, onclick, className = "") => Object.assign(element("button", label), { onclick, className, ariaLabel: `${label}: ${name(m)}` });
  /** @type {(action: string, question?: string) => () => unknown} */
  const order = (action, question) => () => (!question || confirm(question)) && give({ action, match: m.id });
  const buttons = [button("Edit", () => edit(m))];
  if (m.state !== "scheduled") buttons.unshift(button("Summary", () => location.assign(`summary?match=${m.id}`)));
  if (m.state === "live") buttons.push(button("End", order("end", `End “${name(m)}” for every viewer?`), "grave"));
  if (m.state === "scheduled") {
    buttons.push(button("Cancel", order("cancel", `Take “${name(m)}” off the programme?`)), button("Start", order("start", `Put “${name(m)}” on air now?`), "main"));
  }
  const about = element("span", element("bdi", name(m)), element("small", date(m.start ?? m.planned ?? "")));
  return Object.assign(element("li", element("b", capital(m.state)), about, element("span", ...buttons)), { className: m.state });
}

/** @param {Listing | null} listing */
export function showProgramme(listing) {
  $("#channel").hidden = !listing;
  const next = JSON.stringify([listing?.on_air, listing?.matches]);
  if (!listing || next === shown) return;
  shown = next;
  const of = (/** @type {string} */ state) => listing.matches.filter((m) => m.state === state);
  $("#matches").replaceChildren(...[...of("live"), ...of("scheduled"), ...of("ended").reverse()].map(row));
  $("#unplanned").hidden = listing.matches.length > 0 || !listing.on_air;
  $("#monitor h2").textContent = listing.on_air ? "Going out" : "From the encoder, not going out";
  $("#monitor").classList.toggle("live", listing.on_air);
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const order = { action: editing ? "change" : "schedule", match: editing?.id, title: title.value, planned: planned.disabled ? undefined : new Date(planned.value) };
  if (await give(order)) edit();
});
$("#now").onclick = async () => title.reportValidity() && confirm(`Put “${title.value}” on air now?`) && (await give({ action: "start", title: title.value })) && edit();
$("#discard").onclick = () => edit();
