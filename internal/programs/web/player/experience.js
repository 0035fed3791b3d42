// Tells the peer what the screen has shown, and on what kind of device, for the broadcaster's summary of the match.

import { now } from "./timers.js";

function device() {
  const { userAgent, maxTouchPoints } = navigator;
  if (/\b(Smart-?TV|TV|HbbTV|Web0S|CrKey|AFT[A-Z]+)\b/i.test(userAgent)) return "television";
  if (/iPad/.test(userAgent) || (/Macintosh/.test(userAgent) && maxTouchPoints > 1)) return "tablet"; // an iPad passes for a Mac
  return /Mobi/.test(userAgent) ? "phone" : /Android/.test(userAgent) ? "tablet" : "computer";
}

export class Experience {
  /** @type {{ how: Seen, layers: number, length: number, at: number }[]} A page can play before it has a peer. */
  #untold = [];

  /**
   * @param {Peer | null} peer
   * @param {Seen} how
   * @param {number} layers
   * @param {number} length of the segment, in seconds
   */
  note(peer, how, layers, length) {
    this.#untold.push({ how, layers, length, at: now() });
    if (!peer) return;
    peer.diary.describe(...Experience.kind());
    for (const s of this.#untold.splice(0)) peer.diary.note(s.how, s.layers, s.length, now() - s.at);
  }

  /** @returns {[device: string, network: string]} */
  static kind() {
    return [device(), navigator.connection?.type ?? ""];
  }
}
