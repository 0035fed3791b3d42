// Keeps the signed list of tracks, and knows whether this viewer is to use the mesh. One that is not never downloads the peer.

import { findLink, isBare } from "../channel.js";
import { get } from "../fetch.js";
import { skim, under } from "../link.js";
import { recall, remember } from "../storage.js";
import { setTimeout, sleep } from "../timers.js";
import { tagOf } from "../verify.js";
import { Backoff } from "./backoff.js";

// Times are in ms. A server has PATIENCE to answer. The wait between lists that do not help is from AGAIN to LONGEST_WAIT.
const PATIENCE = 5000, AGAIN = 5000, LONGEST_WAIT = 40_000;
// It looks every LOOK at whether it needs another.
const LOOK = 1000;
const MOST_BYTES = 256 << 10;
// This is tracks.Returning.
const RETURNING = "text/plain; again=1";
const LOT = "layermesh.lot";

/**
 * These are tracks.Addresses. A page that is not secure cannot make the tag, and asks as for a bare address.
 * @param {string} link
 * @param {string | null | undefined} listed the CDN that the latest list named, which the site's link may be too old to have
 */
async function addresses(link, listed) {
  const skimmed = skim(link);
  if (!skimmed) throw new URIError("bad stream link: copy the whole link from the origin");
  const { trackers, members } = skimmed, cdn = listed ?? skimmed.cdn;
  const path = crypto.subtle ? `/objects/${await tagOf(skimmed)}/tracks` : "/tracks";
  const origin = (members ? trackers.slice(0, members) : trackers).map((server) => under(server, path));
  return cdn && crypto.subtle ? [under(cdn, path), ...origin] : origin;
}

/**
 * @param {string[]} addresses
 * @param {boolean} returns tells the origin that this viewer will ask again, and so needs a turn
 */
async function fetchList(addresses, returns) {
  for (const address of addresses) {
    const request = new AbortController();
    setTimeout(() => request.abort(), PATIENCE);
    const answer = await get(address, MOST_BYTES, request, returns ? { accept: RETURNING } : {}).catch(() => {});
    if (answer?.status === 200) return answer.bytes;
  }
}

// This is only a guess, until the peer has checked the signature.
/** @param {Bytes} list */
function skimList(list) {
  const fields = new URLSearchParams(new TextDecoder().decode(list).replaceAll("\n", "&"));
  const number = (/** @type {string} */ name) => Number(fields.get(name)) || 0;
  return {
    rollout: number("rollout"), edition: 0, again: 1000 * number("again_s"), note: fields.get("note") ?? "",
    segment: number("segment_ms") || Infinity, cdn: fields.get("cdn"),
  };
}

// A viewer keeps its lot, so that a reload does not put it in or out. That is one of only a hundred, and so identifies nobody.
function lot() {
  if (!/^\d\d?$/.test(recall(LOT))) remember(LOT, Math.floor(100 * Math.random()));
  return Number(recall(LOT));
}

export class List {
  /** @type {GoLoader | undefined} It has the list. */
  core;
  /** @type {boolean | undefined} It is undefined until the origin has said. */
  included;
  /** @type {Head | undefined} The latest, from a list or a swarm. */
  #head;
  #edition = -1; // of the list that the core has
  #link = "";
  /** @type {string | null | undefined} */
  #cdn;
  #retry = new Backoff(AGAIN, LONGEST_WAIT);
  #warned = "";
  #changed;

  /** @param {() => void} changed */
  constructor(changed) {
    this.#changed = changed;
  }

  /** @param {Head} head */
  hear(head) {
    const { edition, rollout, note } = head;
    if (edition < (this.#head?.edition ?? 0)) return; // a cache has kept it
    this.#head = head;
    this.included = rollout >= 100 || (rollout > 0 && lot() < rollout);
    this.#warn(note);
    this.#changed();
  }

  /** @param {string} words */
  #warn(words) {
    if (words && words !== this.#warned) console.warn(`layermesh: ${(this.#warned = words)}`);
  }

  get #again() {
    return Math.min(this.#head?.again || AGAIN, 2 ** 30);
  }

  /**
   * follow runs until the signal aborts. The origin's work must not grow with the audience, so a viewer that the mesh is serving does not ask.
   * @param {string} address a link, or the origin's own
   * @param {(link: string, segment: number) => Promise<GoLoader>} start
   * @param {{ lost: boolean, state: LoaderState }} viewer
   * @param {AbortSignal} signal
   */
  async follow(address, start, viewer, signal) {
    this.#link = isBare(address) ? await findLink(address, () => {}, signal) : address;
    // One with no ticket is in no swarm, and hears of the rollout only by asking.
    const deaf = () => viewer.state === "no_ticket";
    const served = () => this.included && this.#edition >= (this.#head?.edition ?? 0) && !viewer.lost && !deaf();
    while (!signal.aborted) {
      const list = await fetchList(await addresses(this.#link, this.#cdn), viewer.lost || deaf());
      if (signal.aborted) return;
      const believed = list && (await this.#take(list, start));
      if (!(believed && (!this.included || deaf()))) this.#retry.fail();
      await sleep(this.#again * (1 + Math.random() / 4));
      while (!signal.aborted && this.#retry.serving) await sleep(LOOK);
      if (served()) {
        while (!signal.aborted && served()) await sleep(LOOK);
        await sleep(this.#again * Math.random()); // a whole swarm has the same cause at once, and must not ask so
      }
      // The origin may have begun another broadcast.
      if (isBare(address) && (!believed || viewer.lost)) this.#move(await findLink(address, () => {}, signal).catch(() => this.#link));
    }
  }

  /** @param {string} link */
  #move(link) {
    if (skim(link)?.name !== skim(this.#link)?.name) {
      this.#head = undefined;
      this.#edition = -1;
    }
    if (link !== this.#link) this.#cdn = undefined;
    this.#link = link;
  }

  /**
   * take reports whether it has found no fault with the list.
   * @param {Bytes} list
   * @param {(link: string, segment: number) => Promise<GoLoader>} start
   */
  async #take(list, start) {
    const guess = skimList(list);
    if (!this.core) this.hear(guess);
    if (!this.core && this.included) this.core = await start(this.#link, guess.segment);
    const head = this.core?.open(this.#link, list);
    if (typeof head === "string") {
      if (this.#edition < 0) this.#head = this.included = undefined; // which were guessed from it
      this.#warn(head);
      return false;
    }
    this.#cdn = guess.cdn;
    if (head) {
      this.#edition = Math.max(this.#edition, head.edition);
      this.hear(head);
    }
    return true;
  }
}
