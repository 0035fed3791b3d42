// A browser runs a hidden page's timers once a second at best, which would make
// this viewer a useless parent. A worker's timers are left alone, so the player
// hands its timeouts to one. Until it has loaded, or if it is refused, the page's serve.

/** @type {Map<number, () => unknown>} */
const pending = new Map();
let last = 0;
/** @type {Worker | undefined} */
let loading;
/** @type {Worker | undefined} */
let worker;

/** @param {number} id */
function fire(id) {
  const callback = pending.get(id);
  pending.delete(id);
  callback?.();
}

// A site that demands Trusted Types must allow the policy "layermesh".
/** @param {string} url */
function trusted(url) {
  try {
    return trustedTypes.createPolicy("layermesh", { createScriptURL: () => url }).createScriptURL("");
  } catch {
    return url;
  }
}

export function startWorker() {
  try {
    // Without the query, Vite makes so small a file a data: address, which a strict policy refuses.
    loading ??= new Worker(trusted(new URL("./timer-worker.js?no-inline", import.meta.url).href));
    loading.onmessage = ({ data: id }) => ((worker = loading), fire(id));
  } catch {} // the script is on another site
}

/** @param {() => unknown} callback */
export function setTimeout(callback, ms = 0) {
  pending.set(++last, callback);
  if (worker) worker.postMessage([last, ms]);
  else globalThis.setTimeout(fire, ms, last);
  return last;
}

/** @param {number} id */
export const clearTimeout = (id) => pending.delete(id);

/** @type {(ms: number) => Promise<void>} */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// A gap of over so many ms between the browser's two clocks is taken for sleep, as the peer takes it.
const SHORTEST_SLEEP = 1000;
let apart = Infinity, slept = 0;

// now returns the time in seconds, by a clock that never goes back and does not stop while the computer sleeps.
export function now() {
  const steady = performance.now(), gap = Date.now() - steady;
  if (gap - apart > SHORTEST_SLEEP) slept += gap - apart;
  apart = gap;
  return (steady + slept) / 1000;
}
