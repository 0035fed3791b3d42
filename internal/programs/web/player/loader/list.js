// Keeps the signed list of tracks, and knows whether this viewer is to use the mesh. One that is not never downloads the peer.

import { findLink, isBare } from "../channel.js";
import { get } from "../fetch.js";
import { skim, under } from "../link.js";
import { setTimeout, sleep } from "../timers.js";
import { tagOf } from "../verify.js";

// Times are in ms. A server has PATIENCE to answer. The wait between lists that do not help doubles, from AGAIN to LONGEST_WAIT.
const PATIENCE = 5000, AGAIN = 5000, LONGEST_WAIT = 60_000;
// It looks every LOOK at whether it needs another.
const LOOK = 1000;
const MOST_BYTES = 256 << 10;

// These are tracks.Addresses. A page that is not secure cannot make the tag, and asks as for a bare address.
/** @param {string} link */
async function addresses(link) {
  const skimmed = skim(link);
  if (!skimmed) throw new URIError("bad stream link: copy the whole link from the origin");
  const { trackers, members, cdn } = skimmed, origin = members ? trackers.slice(0, members) : trackers;
  const path = crypto.subtle ? `/objects/${await tagOf(skimmed)}/tracks` : "/tracks";
  return (cdn && crypto.subtle ? [cdn, ...origin] : origin).map((server) => under(server, path));
}

/** @param {string[]} addresses */
async function fetchList(addresses) {
  for (const address of addresses) {
    const request = new AbortController();
    setTimeout(() => request.abort(), PATIENCE);
    const answer = await get(address, MOST_BYTES, request).catch(() => {});
    if (answer?.status === 200) return answer.bytes;
  }
}

// This is only a guess, until the peer has checked the signature.
/** @param {Bytes} list */
function skimList(list) {
  const fields = new URLSearchParams(new TextDecoder().decode(list).replaceAll("\n", "&")), number = (/** @type {string} */ name) => Number(fields.get(name)) || 0;
  return { rollout: number("rollout"), edition: 0, again: 1000 * number("again_s"), note: fields.get("note") ?? "", segment: number("segment_ms") || Infinity };
}

export class List {
  /** @type {GoLoader | undefined} It has the list. */
  core;
  /** @type {Head | undefined} The latest, from a list or a swarm. */
  #head;
  #edition = -1; // of the list that the core has
  #lot = 100 * Math.random();
  #warned = "";
  #changed;

  /** @param {() => void} changed */
  constructor(changed) {
    this.#changed = changed;
  }

  // included is undefined until the origin has said.
  get included() {
    return this.#head && this.#lot < this.#head.rollout;
  }

  /** @param {Head} head */
  hear(head) {
    if (head.edition < (this.#head?.edition ?? 0)) return; // a cache has kept it
    this.#head = head;
    this.#warn(head.note);
    this.#changed();
  }

  /** @param {string} words */
  #warn(words) {
    if (words && words !== this.#warned) console.warn(`layermesh: ${(this.#warned = words)}`);
  }

  /**
   * follow runs until the signal aborts. The origin's work must not grow with the audience, so a viewer that the mesh is serving does not ask.
   * @param {string} link
   * @param {(link: string, segment: number) => Promise<GoLoader>} start
   * @param {() => boolean} lost whether the list may be out of date
   * @param {AbortSignal} signal
   */
  async follow(link, start, lost, signal) {
    if (isBare(link)) link = await findLink(link, () => {}, signal);
    const servers = await addresses(link);
    for (let wait = AGAIN; !signal.aborted; ) {
      const list = await fetchList(servers);
      if (signal.aborted) return;
      const guess = list && !this.core && skimList(list);
      if (guess) this.hear(guess);
      if (guess && this.included) this.core = await start(link, guess.segment);
      if (list && this.core) this.#open(list, this.core);
      const left = list && this.included === false;
      await sleep(Math.max(left ? 0 : wait, Math.min(this.#head?.again || AGAIN, 2 ** 30)) * (1 + Math.random() / 4));
      wait = left ? AGAIN : Math.min(2 * wait, LONGEST_WAIT);
      for (; !signal.aborted && this.included && this.#edition >= (this.#head?.edition ?? 0) && !lost(); wait = AGAIN) {
        await sleep(LOOK);
        // A swarm hears of a change all at once, and must not ask so.
        if (!this.included || this.#edition < (this.#head?.edition ?? 0)) await sleep((this.#head?.again || AGAIN) * Math.random());
      }
    }
  }

  /**
   * @param {Bytes} list
   * @param {GoLoader} core
   */
  #open(list, core) {
    const head = core.open(list);
    if (typeof head === "string") {
      if (this.#edition < 0) this.#head = undefined; // which was guessed from it
      return this.#warn(head);
    }
    this.#edition = Math.max(this.#edition, head.edition);
    this.hear(head);
  }
}
