// The row of an origin's channels, if it has several. Each leads to its own page.

import { $, ask, element } from "./common.js";

const POLL_MS = 1000;
const MBPS = 125_000;

/** @typedef {{name: string, verdict: import("./state.js").Verdict, match: string, audience: number, upload: number, upload_limit: number}} Glance */

const shown = /\/channels\/([^/]+)\/[^/]*$/.exec(location.pathname)?.[1];

/** @param {string} name */
function card(name) {
  const link = element("a", element("b", name), element("em"), element("span"), element("span"));
  link.setAttribute("href", `../${name}/`);
  link.dataset.name = name;
  if (name === shown) link.setAttribute("aria-current", "page");
  return link;
}

/** @param {Glance[]} channels */
function show(channels) {
  const row = $("#lineup"), names = channels.map((c) => c.name);
  row.hidden = channels.length < 2;
  row.classList.remove("stale");
  // The cards are kept, so that none loses the focus or a click.
  if (row.dataset.names !== names.join()) row.replaceChildren(...names.map(card));
  row.dataset.names = names.join();
  channels.forEach((c, i) => {
    const [, verdict, match, figures] = row.children[i].children;
    row.children[i].className = c.verdict.level;
    verdict.textContent = c.verdict.title;
    match.textContent = c.match;
    figures.textContent = `${c.audience.toLocaleString("en")} in the audience · ${(c.upload / MBPS).toFixed(1)} of ${(c.upload_limit / MBPS).toFixed(1)} Mbps`;
  });
}

async function poll() {
  try {
    show(await (await ask("lineup", { signal: AbortSignal.timeout(3 * POLL_MS) })).json());
  } catch {
    $("#lineup").classList.add("stale"); // the page itself says why
  }
  setTimeout(poll, POLL_MS);
}

if (shown) poll();
