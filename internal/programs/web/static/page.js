// The page is one player that fills the window, and its address is the link, or the origin's bare address.

// The wait after the player's script has failed to come doubles from about the first of these to the second, in ms.
const FIRST_WAIT = 1000, LONGEST_WAIT = 15000;
// A script that has not come after so many ms is asked for again, though the first request may yet succeed.
const FROZEN = 10000;

const player = /** @type {import("../player/layermesh-player.js").LayermeshPlayer} */ (document.querySelector("layermesh-player"));

const entitle = () => (document.title = [player.programme?.title || "Live broadcast", player.label].filter(Boolean).join(" · "));
for (const type of ["layermesh:state", "layermesh:stats", "layermesh:programme", "play", "pause"]) player.addEventListener(type, entitle);
addEventListener("layermesh:state", ({ detail: { state, reason } }) => Object.assign(document.body.dataset, { state, reason }));
// The keys work before the player has been given the focus.
addEventListener("keydown", (e) => e.target === document.body && player.dispatchEvent(new KeyboardEvent("keydown", e)));
// An origin whose page is kept elsewhere sends its visitors there, where their tickets are to be had.
player.addEventListener("loadstart", () => new URL(player.currentSrc).origin === location.origin || location.replace(player.currentSrc));
addEventListener("hashchange", () => player.setAttribute("src", location.href));
player.setAttribute("src", location.href);

/** @param {number} ms */
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// The program puts a hash of the script's content in this name, so it tells one release's page from another's.
const SCRIPT = "built/layermesh-player.js";
// A player that has stopped looks for a newer page after a wait that doubles from about the first of these to the second, in ms.
const FIRST_LOOK = 2000, LONGEST_LOOK = 120_000;
const stopped = () => player.state === "unsupported" || player.state === "failed";

async function isReplaced() {
  const html = await fetch(location.href, { cache: "no-cache" }).then((r) => (r.ok ? r.text() : "")).catch(() => "");
  return html.includes("<layermesh-player") && !html.includes(SCRIPT);
}

// Each release's page reloads itself only once, so hosts that disagree cause no loop. The history outlasts a reload, even in a frame with no storage.
async function reloadOnceReplaced() {
  /** @type {string[]} */
  const reloaded = history.state?.reloaded ?? [];
  if (reloaded.includes(SCRIPT)) return;
  for (let wait = FIRST_LOOK; !stopped() || !(await isReplaced()) || !stopped(); wait = stopped() ? Math.min(2 * wait, LONGEST_LOOK) : FIRST_LOOK) {
    await sleep(wait * (0.5 + Math.random()));
  }
  history.replaceState({ reloaded: [...reloaded, SCRIPT] }, "");
  location.reload();
}
// A whole audience finds out at once, so each waits a little.
player.addEventListener("error", () => sleep(FIRST_LOOK * Math.random()).then(reloadOnceReplaced), { once: true });

// The origin's copy of the page has a base, and ends with the player's script, unless it breaks off.
if (document.querySelector("base")) {
  await Promise.race([customElements.whenDefined("layermesh-player"), new Promise((resolve) => addEventListener("DOMContentLoaded", resolve)), sleep(FROZEN)]);
}

// A browser remembers a module that failed by its address, so each try has its own.
for (let tries = 0; !customElements.get("layermesh-player"); tries++) {
  const rest = Math.min(FIRST_WAIT * 2 ** tries, LONGEST_WAIT) * (0.5 + Math.random());
  const { href } = new URL(`${SCRIPT}${tries ? `?try=${tries}` : ""}`, location.href);
  await Promise.race([import(href).catch(() => sleep(rest)), sleep(FROZEN + rest)]);
}

export {};
