// Begins what the first picture will need, while the player's script is coming: a connection to one of the
// link's relays or else to its CDN, or with neither, the peer and a socket. It is not a module, since those run later.
// At a bare address it is not yet known which, or whether the page is kept elsewhere.
if (location.hash.includes("key")) {
  const fields = new URLSearchParams(location.hash.slice(1)), sources = fields.getAll(fields.has("relay") ? "relay" : "cdn");
  const href = sources[Math.floor(Math.random() * sources.length)];
  const hint = href && !fields.has("issuer") ? { rel: "preconnect", href } : { rel: "preload", as: "fetch", href: "built/mesh.bin" };
  document.head.append(Object.assign(document.createElement("link"), { crossOrigin: "anonymous", ...hint }));

  // Once the peer's download has filled the line's queue, each of a socket's three round trips takes three times as long.
  // player/pipes.js takes this one over, with what it has heard.
  if (!href && fields.has("key") && !fields.has("tracker")) {
    const socket = new WebSocket(`${location.origin.replace("http", "ws")}${location.pathname.replace(/\/*$/, "/tracker")}`);
    /** @type {unknown[]} */
    const heard = [];
    Object.assign(socket, { binaryType: "arraybuffer", onmessage: (/** @type {MessageEvent} */ e) => heard.push(e.data) });
    globalThis.layermeshHint = { socket, heard };
  }
}

// A sandboxed frame is of no site, so it runs no module unless the host lets every site read it. This script is the only one that can say so.
if (origin === "null") {
  addEventListener("error", ({ target }) => target instanceof HTMLScriptElement && addEventListener("load", () => {
    document.querySelector("layermesh-player > p")?.replaceChildren("This site does not let the player run. Its owner must add allow-same-origin to the frame's sandbox.");
  }), true);
}
