// Starts the peer, which is Go's, as WebAssembly. See ../wasm.

import newGo from "go:wasm_exec";
import { startEarly } from "./early.js";
import { Connection, Socket } from "./pipes.js";
import { clearTimeout, now, setTimeout, startWorker } from "./timers.js";

// The file is gzipped, unless the host sent mesh.bin.br for it, which the browser has unpacked already.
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

let cache; // how the browser is to use its own, in which a damaged copy would stay, and a frozen one hold up the next
let damaged = false; // one download has been

// A failure that may pass is a TypeError, as the network's own are.
async function fetchModule() {
  const frozen = new AbortController();
  function patiently(step) {
    const timer = setTimeout(() => ((cache = "reload"), frozen.abort(new TypeError("the player's download has frozen"))), FROZEN);
    return step.finally(() => clearTimeout(timer));
  }
  const { ok, status, body } = await patiently(fetch(new URL("./mesh.bin", import.meta.url), { cache, signal: frozen.signal }));
  if (!ok) throw new (status >= 500 || status === 429 ? TypeError : Error)(`the player could not be fetched (status ${status})`);
  cache = undefined; // this copy has replaced the bad one, and a download that breaks can go on from it
  const reader = body.getReader();
  return { read: () => patiently(reader.read()), stop: () => frozen.abort() };
}

// compile calls halfway when so much has come, since a tracker will not wait for all of a slow download. ../pack defines MODULE_BYTES.
async function compile(halfway) {
  const file = await fetchModule();
  let left = MODULE_BYTES / 2, broken;
  const body = new ReadableStream({
    async pull(out) {
      const { done, value } = await file.read().catch((error) => Promise.reject((broken = error)));
      done ? out.close() : out.enqueue(value);
    },
  });
  const counter = new TransformStream({
    transform(chunk, out) {
      if (left > 0 && (left -= chunk.length) <= 0) halfway();
      out.enqueue(chunk);
    },
  });
  try {
    return await WebAssembly.compileStreaming(new Response((await unpacked(body)).pipeThrough(counter), { headers: { "Content-Type": "application/wasm" } }));
  } catch (error) {
    if (broken) throw new TypeError(broken.message);
    file.stop();
    // Once may be a mishap on the way. Twice is the host's own file.
    const Kind = damaged ? Error : TypeError;
    [cache, damaged] = ["reload", true];
    throw new Kind(`the player is damaged, or may not be run here (${error.message})`);
  }
}

let compiled; // once for all the page's players

// The wait after a failed download doubles from about the first of these to the second, in ms.
const FIRST_WAIT = 1000, LONGEST_WAIT = 15000;

async function download(halfway, player, signal) {
  const say = (...said) => signal.aborted || player.state(...said);
  for (let wait = FIRST_WAIT; ; wait = Math.min(2 * wait, LONGEST_WAIT)) {
    const slow = setTimeout(() => say("queued", "no_signal", "The player is slow to download."), SLOW);
    try {
      const module = await (compiled ??= compile(halfway));
      say("joining");
      return module;
    } catch (error) {
      compiled = null;
      if (signal.aborted || !(error instanceof TypeError)) throw error;
      console.error(error);
    } finally {
      clearTimeout(slow);
    }
    say("queued", "no_signal", "The player could not be downloaded.");
    await new Promise((resolve) => setTimeout(resolve, wait * (0.5 + Math.random())));
    signal.throwIfAborted();
  }
}

export const canJoin = () => Boolean(globalThis.RTCPeerConnection && globalThis.WebAssembly && globalThis.DecompressionStream);

// join resolves to the running peer: {name, tickets, hls(), stats(), affords(limit), setUpload(limit), setLead(seconds), leave()}.
// The player has a lead, upload(), state(name, reason, explanation), play(segment), missed(due), ticket(request, address) and stopped(error).
// Once the signal aborts, the peer leaves or never starts, and the player hears no more.
export async function join(link, player, signal) {
  startWorker();
  let tracker;
  const module = await download(() => signal.aborted || (tracker = startEarly(link)), player, signal);
  const globals = { Object, Array, Uint8Array, JSON, Date, TextEncoder, TextDecoder, crypto, performance };
  const go = newGo(globals, setTimeout, clearTimeout), instance = await WebAssembly.instantiate(module, go.importObject);
  signal.throwIfAborted();
  // An exception must never reach Go, where it would be a panic.
  const later = (call) => (...args) => queueMicrotask(() => signal.aborted || call(...args));
  return new Promise((resolve, reject) => {
    globals.layermeshHost = {
      link, tracker, lead: player.lead,
      upload: Math.min(player.upload(), 0), // a peer given a limit at birth would take it for what the link can carry
      joined(peer) {
        signal.onabort = () => go.exited || peer.leave();
        resolve(peer);
      },
      badLink: (why) => reject(new URIError(why)),
      connect: (...args) => new Connection(...args),
      socket: (...args) => new Socket(...args),
      state: later(player.state),
      play: (segment) => later(player.play)({ ...segment, due: now() + segment.left }),
      missed: later(player.missed),
      ticket: later((request, address, done) => player.ticket(request, address).then(later(done), later((error) => done("", `${error?.message ?? error}`)))),
    };
    go.exit = later((status) => status && player.stopped(new Error("the peer has crashed")));
    go.run(instance);
  });
}
