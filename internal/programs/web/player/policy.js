// Knows which addresses the site does not let the player reach. To a script, a request that the site's policy
// refuses fails just as one does when the server is down.

/** @type {Set<string>} */
const refused = new Set();

/** @param {string | URL} address */
export const isForbidden = (address) => refused.has(`${address}`);

/** @param {string} address */
export const forbid = (address) => refused.add(address);

// A server that renders a site has no document.
globalThis.document?.addEventListener("securitypolicyviolation", ({ disposition, effectiveDirective, blockedURI }) => {
  if (disposition === "enforce" && effectiveDirective === "connect-src") forbid(blockedURI);
});
