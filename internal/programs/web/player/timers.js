// A browser runs a hidden page's timers once a second at best, which would make this viewer a useless parent. A worker's
// timers are left alone, but each wakes two threads. So the page's own serve while it is in sight, and the worker only
// checks them now and then: a frame that has been scrolled away has its timers slowed too, and is not told.

// The worker checks every CHECK. If a timeout is that late, it takes them all for the next WARY. Both are in ms.
const CHECK = 150, WARY = 60_000;
const CHECKING = 0; // in place of a timeout's number

/** @type {Timers} The first visit's script has a copy of this module, and needs the player's worker too. */
export const timers = globalThis.layermeshVisit?.timers ?? { pending: new Map(), last: 0, waryUntil: 0, checking: false };
const { pending } = timers;
/** @type {Worker | undefined} */
let loading;

/** @param {number} id */
function fire(id) {
  const timeout = pending.get(id);
  clearTimeout(id);
  timeout?.callback();
}

function check() {
  const now = performance.now();
  timers.checking = false;
  if (pending.size) checkSoon();
  for (const [id, { due, own }] of [...pending]) {
    if (own && due + CHECK < now) timers.waryUntil = now + WARY;
    if (due < now) fire(id);
  }
}

function checkSoon() {
  if (!timers.checking) timers.worker?.postMessage([CHECKING, CHECK]);
  timers.checking = true;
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
    loading.onmessage = ({ data: id }) => ((timers.worker = loading), id === CHECKING ? check() : fire(id));
  } catch {} // the script is on another site
}

/** @param {() => unknown} callback */
export function setTimeout(callback, ms = 0) {
  const now = performance.now(), id = ++timers.last;
  const { worker, waryUntil } = timers;
  let own;
  if (worker && (document.hidden || now < waryUntil)) worker.postMessage([id, ms]);
  else own = globalThis.setTimeout(fire, ms, id);
  pending.set(id, { callback, due: now + ms, own });
  checkSoon();
  return id;
}

/** @param {number} id */
export function clearTimeout(id) {
  globalThis.clearTimeout(pending.get(id)?.own);
  pending.delete(id);
}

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
