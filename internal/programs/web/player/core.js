// Downloads and runs the peer, which is Go's, as WebAssembly. The element and the loader each have their own build of it. See ../wasm.

import newGo from "go:wasm_exec";
import { Forbidden } from "./errors.js";
import { Exchange } from "./exchange.js";
import { Experience } from "./experience.js";
import { fetchObject } from "./fetch.js";
import { Connection } from "./pipes.js";
import { isForbidden } from "./policy.js";
import { clearTimeout, setTimeout, sleep } from "./timers.js";
import { reserve, Visit } from "./visit.js";

/**
 * @typedef {object} Owner What any peer needs of whoever runs it.
 * @property {() => number} upload
 * @property {() => void} delayed The download has failed, or is slow.
 * @property {(request: TicketRequest, address: string) => Promise<string>} ticket
 * @property {(error: Error) => void} stopped
 */

const moduleAddress = () => new URL(MODULE_FILE, import.meta.url);

// The file is gzipped, unless the host sent mesh.bin.br for it, which the browser has unpacked already.
/** @param {ReadableStream<Bytes>} body */
async function unpacked(body) {
  const GZIP = 0x1f;
  const [sample, whole] = body.tee();
  const reader = sample.getReader();
  const { value } = await reader.read();
  reader.cancel();
  return value?.[0] === GZIP ? whole.pipeThrough(new DecompressionStream("gzip")) : whole;
}

// A download is explained once it has taken SLOW ms, and is given up if nothing comes for FROZEN. A crowded origin is never silent for so long.
const SLOW = 8000, FROZEN = 20000;

/** @type {RequestCache | undefined} How the browser is to use its own, in which a damaged copy would stay, and a frozen one hold up the next. */
let cache;
let damaged = NaN, alike = 0; // the size of the last download that was, and how many in a row have had that size

// A failure that may pass is a TypeError, as the network's own are.
async function fetchModule() {
  const frozen = new AbortController();
  /**
   * @template T
   * @param {Promise<T>} step
   */
  function patiently(step) {
    const timer = setTimeout(() => ((cache = "reload"), frozen.abort(new TypeError("the player's download has frozen"))), FROZEN);
    return step.finally(() => clearTimeout(timer));
  }
  const { ok, status, headers, body } = await patiently(fetch(moduleAddress(), { cache, signal: frozen.signal }));
  if (!ok || !body) throw new (status >= 500 || status === 429 ? TypeError : Error)(`the player could not be fetched (status ${status})`);
  cache = undefined; // this copy has replaced the bad one, and a download that breaks can go on from it
  const reader = body.getReader();
  const portal = headers.get("Content-Type")?.includes("html");
  return { portal, length: headers.get("Content-Length"), read: () => patiently(reader.read()), stop: () => frozen.abort() };
}

// What has come by the first look is taken to have needed so many ms.
const BEFORE_LOOKING = 150;
// Handshakes begin once the rest should take under NEAR ms. They need about 900, and a download is far slower at first than later.
const NEAR = 2500;
// nearing returns this to be called with the next estimate too.
export const AGAIN = 1;

// compile calls nearing once the rest should soon have come, since a tracker will not wait for all of a slow download. ../pack defines MODULE_FILE and MODULE_BYTES.
/** @param {((rest: number) => unknown) | null} nearing */
async function compile(nearing) {
  const file = await fetchModule(), began = performance.now() - BEFORE_LOOKING;
  let come = 0, received = 0;
  /** @type {Error | undefined} */
  let broken;
  const body = new ReadableStream({
    async pull(out) {
      const { done, value } = await file.read().catch((error) => Promise.reject((broken = error)));
      if (done) out.close();
      else (received += value.length), out.enqueue(value);
    },
  });
  const counter = new TransformStream({
    transform(chunk, out) {
      come += chunk.length;
      const rest = ((performance.now() - began) * (MODULE_BYTES - come)) / come;
      if (rest < NEAR && nearing?.(rest) !== AGAIN) nearing = null;
      out.enqueue(chunk);
    },
  });
  try {
    return await WebAssembly.compileStreaming(new Response((await unpacked(body)).pipeThrough(counter), { headers: { "Content-Type": "application/wasm" } }));
  } catch (error) {
    if (broken) throw new TypeError(broken.message);
    file.stop();
    // Once may be a mishap on the way. Twice at one size is the host's own file, or four times if a proxy may have cut it short unseen.
    const size = file.portal ? NaN : Number(file.length ?? (received || NaN));
    [cache, damaged, alike] = ["reload", size, size === damaged ? alike + 1 : 1];
    const Kind = alike >= (file.length ? 2 : 4) ? Error : TypeError;
    throw new Kind(`the player is damaged, or may not be run here (${error})`);
  }
}

/** @type {Promise<WebAssembly.Module> | null} It is compiled once for all the page's players. */
let compiled = null;

// The wait after a failed download doubles from about the first of these to the second, in ms.
const FIRST_WAIT = 1000, LONGEST_WAIT = 15000;

/**
 * @param {(rest: number) => unknown} nearing
 * @param {Owner} player
 * @param {AbortSignal} signal
 */
export async function download(nearing, player, signal) {
  const delayed = () => signal.aborted || player.delayed();
  for (let wait = FIRST_WAIT; ; wait = Math.min(2 * wait, LONGEST_WAIT)) {
    const slow = setTimeout(delayed, SLOW);
    try {
      return await (compiled ??= compile(nearing));
    } catch (error) {
      compiled = null;
      if (signal.aborted || !(error instanceof TypeError)) throw error;
      console.error(error);
    } finally {
      clearTimeout(slow);
    }
    if (wait > FIRST_WAIT) delayed(); // one failure is not worth a word
    await sleep(wait * (0.5 + Math.random()));
    signal.throwIfAborted();
    if (isForbidden(moduleAddress())) throw new Forbidden(`a Content-Security-Policy must allow connect-src ${moduleAddress().origin}`);
  }
}

// downloadRate returns the bytes a second at which the module came, or 0 if it was in the cache or its host does not say.
export function downloadRate() {
  const timing = /** @type {PerformanceResourceTiming[]} */ (performance.getEntriesByName(moduleAddress().href)).at(-1);
  return timing ? (1000 * timing.transferSize) / Math.max(timing.responseEnd - timing.responseStart, BEFORE_LOOKING) || 0 : 0;
}

// A browser with no WebRTC may yet play from a relay.
export const canJoin = () => "WebAssembly" in globalThis && "DecompressionStream" in globalThis;

/**
 * An exception must never reach Go, where it would be a panic. So what Go calls is put off, and dropped once the signal has aborted.
 * @param {AbortSignal} signal
 * @returns {<A extends unknown[]>(call: (...args: A) => unknown) => (...args: A) => void}
 */
export const putOff = (signal) => (call) => (...args) => queueMicrotask(() => signal.aborted || call(...args));

/**
 * instantiate resolves to a function that starts the peer. That takes what is to be added to the peer's host, and resolves once it has joined.
 * @param {WebAssembly.Module} module
 * @param {Owner} player
 * @param {AbortSignal} signal makes it leave
 */
export async function instantiate(module, player, signal) {
  /** @type {Record<string, unknown>} */
  const globals = { Object, Array, Uint8Array, JSON, Date, TextEncoder, TextDecoder, crypto, performance };
  const go = newGo(globals, setTimeout, clearTimeout), exchange = new Exchange(), later = putOff(signal);
  const instance = await WebAssembly.instantiate(module, { ...go.importObject, exchange: exchange.imports });
  exchange.attach(instance, go);
  /** @type {<P extends { leave(): void }>(host: object, joined?: (peer: P) => void) => Promise<P>} */
  const start = (host, joined) => new Promise((resolve, reject) => {
    signal.throwIfAborted();
    globals.layermeshHost = {
      kind: Experience.kind(),
      upload: Math.min(player.upload(), 0), // a peer given a limit at birth would take it for what the link can carry
      /** @param {any} peer */
      joined(peer) {
        joined?.(peer);
        signal.onabort = () => go.exited || peer.leave();
        resolve(peer);
      },
      badLink: (/** @type {string} */ why) => reject(new URIError(why)),
      fetch: (/** @type {Parameters<typeof fetchObject>} */ ...[url, limit, ended, range]) => fetchObject(url, limit, (...reply) => go.exited || ended(...reply), range),
      connect: (/** @type {ConstructorParameters<typeof Connection>} */ ...args) => new Connection(...args),
      socket: (/** @type {string} */ url, /** @type {PipeListener} */ listener, direct = "") => new Visit(url, direct, listener, player),
      reserve: (/** @type {string} */ url, /** @type {string} */ direct, /** @type {(ms: number) => void} */ told) => void reserve(url, direct, player).then(later(told)),
      ticket: later((/** @type {TicketRequest} */ request, /** @type {string} */ address,
        /** @type {(token: string, trouble?: string, declined?: boolean) => void} */ done) =>
        player.ticket(request, address)
          .then(later(done), later((error) => done("", `${error?.message ?? error}`, error?.name === "NotAllowedError")))),
      ...exchange.host,
      ...host,
    };
    go.exit = later((status) => status && player.stopped(new Error("the peer has crashed")));
    go.run(instance);
  });
  return start;
}
