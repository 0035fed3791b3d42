// A browser wakes three threads for each packet, and a cold one costs several times as much as one that is running.
// So the peer works in bursts. Its messages and its timeouts wait for the next beat, and all that they cause leaves together.

import { setTimeout } from "./timers.js";

// In ms. A longer one would save more, but parents would take it for a queue in their uplinks.
const BEAT = 16;

/** @type {Map<number, { beat: number, callback: () => unknown }>} */
const waiting = new Map();
/** @type {Set<number>} The beats for which a timer is running. */
const timed = new Set();
let last = 0;

/** @param {number} beat */
function ring(beat) {
  timed.delete(beat);
  for (const [id, call] of [...waiting]) if (call.beat <= beat && waiting.delete(id)) call.callback();
}

// onBeat is setTimeout, put off until a beat. Calls for the same beat are made in order.
/** @param {() => unknown} callback */
export function onBeat(callback, ms = 0) {
  const now = performance.now(), beat = Math.ceil((now + ms) / BEAT);
  waiting.set(++last, { beat, callback });
  if (!timed.has(beat)) setTimeout(() => ring(beat), Math.ceil(beat * BEAT - now));
  timed.add(beat);
  return last;
}

/** @param {number} id */
export const offBeat = (id) => waiting.delete(id);
