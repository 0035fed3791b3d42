// What the page makes of a link before there is a peer. The peer reads it with more care, and mends one that
// a chat program has mangled. Such a link only starts more slowly.

import { setTimeout } from "./timers.js";

// A tracker has so many ms to answer before the next is called too, as in the peer.
const HEDGE = 400;

/** @param {string} text in unpadded base64url */
export const fromBase64 = (text) => Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (c) => c.charCodeAt(0));

// A server that the page has begun to connect to is the quickest. Otherwise viewers spread over them all.
/** @param {string[]} servers */
function choose(servers) {
  const warm = [...document.querySelectorAll("link[rel=preconnect]")].map((link) => link.getAttribute("href"));
  const found = servers.findIndex((server) => warm.includes(server) || server === globalThis.layermeshVisit?.tracker);
  return found >= 0 ? found : Math.floor(Math.random() * servers.length);
}

/**
 * @param {string} server
 * @param {string} path
 */
export const under = (server, path) => server.replace(/\/*(\?.*)?$/, path);

/** @param {string} tracker */
export const socketOf = (tracker) => under(tracker.replace(/^http/, "ws"), "/tracker");

// skim returns nothing unless the link begins as a broadcaster's does, so that it cannot find another key than the peer will.
/** @param {string} link */
export function skim(link) {
  const [, page, fragment, key] = link.match(/^(http[^#]*)#(key=([\w-]{43})&name=.*)$/) ?? [];
  if (!key) return;
  const fields = new URLSearchParams(fragment), relays = fields.getAll("relay");
  const trackers = fields.has("tracker") ? fields.getAll("tracker") : [page];
  // The origin's own come first, and are left alone if there are others.
  const members = Math.min(Number(fields.get("members")) >>> 0, trackers.length - 1), trackerIndex = members + choose(trackers.slice(members));
  return {
    key: fromBase64(key), name: fields.get("name") ?? "", open: !fields.has("issuer"), ice: fields.getAll("ice"),
    trackers, direct: fields.getAll("direct"), members, trackerIndex, tracker: trackers[trackerIndex], relay: relays.at(choose(relays)), cdn: fields.get("cdn"),
  };
}

/** @typedef {NonNullable<ReturnType<typeof skim>>} Link */

/**
 * firstToAnswer calls the link's trackers in turn, the origin's own last, until one answers. It makes that one the link's.
 * @template T
 * @param {Link} link
 * @param {(tracker: string) => Promise<T>} call
 * @returns {Promise<T>}
 */
export function firstToAnswer(link, call) {
  const { trackers, members, trackerIndex } = link, all = [...trackers.keys()];
  const untried = [...all.slice(trackerIndex), ...all.slice(members, trackerIndex), ...all.slice(0, Math.min(members, trackerIndex))];
  let hopeful = untried.length;
  return new Promise((resolve, reject) => {
    const next = () => {
      const i = untried.shift(), left = untried.length;
      if (i === undefined) return;
      const moveOn = () => untried.length === left && next();
      setTimeout(moveOn, HEDGE);
      call(trackers[i]).then((answer) => {
        if (hopeful > 0) Object.assign(link, { trackerIndex: i, tracker: trackers[i] });
        untried.length = hopeful = 0;
        resolve(answer);
      }, (error) => (--hopeful ? moveOn() : reject(error)));
    };
    next();
  });
}
