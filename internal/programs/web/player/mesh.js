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

// compile calls halfway when so much has come, since a tracker will not wait for all of a slow download. ../pack defines MODULE_BYTES.
async function compile(halfway) {
  const response = await fetch(new URL("./mesh.bin", import.meta.url));
  if (!response.ok) throw new Error(`the player could not be fetched (status ${response.status})`);
  let left = MODULE_BYTES / 2;
  const counter = new TransformStream({
    transform(chunk, out) {
      if (left > 0 && (left -= chunk.length) <= 0) halfway();
      out.enqueue(chunk);
    },
  });
  return WebAssembly.compileStreaming(new Response((await unpacked(response.body)).pipeThrough(counter), { headers: { "Content-Type": "application/wasm" } }));
}

let compiled; // once for all the page's players

export const canJoin = () => Boolean(globalThis.RTCPeerConnection && globalThis.WebAssembly && globalThis.DecompressionStream);

// join resolves to the running peer: {name, tickets, hls(), stats(), affords(limit), setUpload(limit), setLead(seconds), leave()}.
// The player has a lead, upload(), state(name, reason, explanation), play(segment), missed(due), ticket(request, address) and stopped(error).
// Once the signal aborts, the peer leaves or never starts, and the player hears no more.
export async function join(link, player, signal) {
  startWorker();
  let tracker;
  const module = await (compiled ??= compile(() => signal.aborted || (tracker = startEarly(link)))).catch((error) => {
    compiled = null;
    throw error;
  });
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
