// The page is one player that fills the window, and its address is the link.

import "./built/layermesh-player.js";

const player = document.querySelector("layermesh-player");

addEventListener("layermesh:state", ({ detail: { state, reason } }) => Object.assign(document.body.dataset, { state, reason }));
addEventListener("layermesh:stats", () => (document.title = `${player.name} · live`));
// The keys work before the player has been given the focus.
addEventListener("keydown", (e) => e.target === document.body && player.dispatchEvent(new KeyboardEvent("keydown", e)));
addEventListener("hashchange", () => (player.src = location.href));
player.src = location.href;
