// An origin's bare address stands for the link of its channel.

import { Forbidden } from "./errors.js";
import { get } from "./fetch.js";
import { under } from "./link.js";
import { isForbidden } from "./policy.js";
import { setTimeout, sleep } from "./timers.js";

// An origin that has not answered within so many ms is asked again, after about as long.
const PATIENCE = 5000;
const LONGEST_LINK = 64 << 10;

// Whatever has a key was meant for a whole link, however it has been mangled. A tracking parameter is no key.
/** @param {string} src */
export const isBare = (src) => /^https?:\/\/[^/#?]/.test(src) && !/(#|%23).*key(=|%3D)|\bkey=.*\bname=/i.test(src);

/**
 * findLink asks an origin for its link until it answers.
 * @param {string} address
 * @param {() => void} delayed is called each time that it has not
 * @param {AbortSignal} signal
 */
export async function findLink(address, delayed, signal) {
  const folder = under(address.replace(/(index\.html)?([?#].*)?$/, ""), "/"), asked = new URL("link", folder);
  for (; ; await sleep(PATIENCE * (0.5 + Math.random()))) {
    signal.throwIfAborted();
    if (isForbidden(asked)) throw new Forbidden(`a Content-Security-Policy must allow connect-src ${asked.origin}`);
    const request = new AbortController();
    setTimeout(() => request.abort(), PATIENCE);
    const { status, bytes } = await get(asked.href, LONGEST_LINK, request).catch(() => ({ status: 0, bytes: undefined }));
    signal.throwIfAborted();
    const answer = new TextDecoder().decode(bytes);
    if (/^(http[^#\s]*)?#key=/.test(answer)) return new URL(answer, folder).href;
    if (status && status < 500 && status !== 429) throw new URIError("bad stream link: it has no key, and its server gives none; copy the whole link from the broadcaster");
    delayed();
  }
}
