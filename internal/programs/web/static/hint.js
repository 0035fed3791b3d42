// Begins what the first picture will need, while the player's script is coming: a connection to one of the
// link's relays or else to its CDN, or with neither, the peer. It is not a module, since those run later.
{
  const fields = new URLSearchParams(location.hash.slice(1)), sources = fields.getAll(fields.has("relay") ? "relay" : "cdn");
  const href = sources[Math.floor(Math.random() * sources.length)];
  const hint = href && !fields.has("issuer") ? { rel: "preconnect", href } : { rel: "preload", as: "fetch", href: "built/mesh.bin" };
  document.head.append(Object.assign(document.createElement("link"), { crossOrigin: "anonymous", ...hint }));
}
