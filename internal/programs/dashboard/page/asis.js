// A stream that is carried as it is: its renditions, and the share of viewers who use the mesh.
import { $, ask, capital, element, PATIENCE_MS } from "./common.js";

/** @import { AsIs } from "./state.js" */

const input = /** @type {HTMLInputElement} */ ($("#percent"));

let shown = -1; // the field is left alone until the origin's figure changes, so that it can be typed in

/** @param {number} percent */
async function roll(percent) {
  $("#rolled").textContent = "Waiting for the origin…";
  $("#rolled").textContent = await ask("rollout", { method: "PATCH", body: JSON.stringify({ percent }), signal: AbortSignal.timeout(PATIENCE_MS) })
    .then(async (response) => (response.ok ? `Set to ${percent}%.` : `${capital((await response.text()).trim() || `error ${response.status}`)}.`))
    .catch(() => "The origin did not answer. See the figure above before you try again.");
}

/**
 * @param {AsIs} stream
 * @param {{count: (n: number) => string, rate: (bytes: number) => string[], balance: (bytes: number) => string}} write
 */
export function showAsIs({ rollout_percent, withheld, in_break, tracks, showing }, { count, rate, balance }) {
  if (shown !== rollout_percent) input.valueAsNumber = shown = rollout_percent;
  $("#rollout b").textContent = `${rollout_percent}% of viewers`;
  const idle = withheld ? "not shared" : in_break ? "in a break" : "no files";
  $("#tracks").replaceChildren(...tracks.map((t) => {
    const r = showing.renditions?.find(({ name }) => name === t.name);
    const doing = [
      t.status === "on_air" ? `${count(t.audience)} in the mesh` : t.status === "no_feed" ? idle : t.status,
      `the origin sends ${rate(t.upload).join(" ")}`, r && `${balance(r.file_bytes - r.range_bytes - r.encoder_bytes)} so far`,
    ];
    const facts = `${rate(125 * t.kbps).join(" ")}, files of ${t.segment_ms / 1000} s, ${t.delay_ms / 1000} s to spread`;
    return element("div", element("b", t.name), element("span", facts), element("small", doing.filter(Boolean).join(" · ")));
  }));
}

$("#roll").onsubmit = (event) => {
  event.preventDefault();
  roll(input.valueAsNumber);
};
$("#off").onclick = () => roll(0);
