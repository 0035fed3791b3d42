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

// The origin's copy of the page has a base, and ends with the player's script, unless it breaks off.
if (document.querySelector("base")) {
  await Promise.race([customElements.whenDefined("layermesh-player"), new Promise((resolve) => addEventListener("DOMContentLoaded", resolve)), sleep(FROZEN)]);
}

// A browser remembers a module that failed by its address, so each try has its own.
for (let tries = 0; !customElements.get("layermesh-player"); tries++) {
  const rest = Math.min(FIRST_WAIT * 2 ** tries, LONGEST_WAIT) * (0.5 + Math.random());
  const { href } = new URL(`built/layermesh-player.js${tries ? `?try=${tries}` : ""}`, location.href);
  await Promise.race([import(href).catch(() => sleep(rest)), sleep(FROZEN + rest)]);
}

export {};
