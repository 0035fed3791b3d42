// Starts the peer, which is Go's, as WebAssembly. See ../wasm.

import "./timers.js";
import "./built/wasm_exec.js";
import { Connection, Socket } from "./pipes.js";

// The file is gzipped, unless the host sent mesh.bin.br for it, which the browser has unpacked already.
async function unpacked(body) {
  const GZIP = 0x1f;
  const [sample, whole] = body.tee();
  const reader = sample.getReader();
  const { value } = await reader.read();
  reader.cancel();
  return value?.[0] === GZIP ? whole.pipeThrough(new DecompressionStream("gzip")) : whole;
}

// join resolves to the running peer: {name, stats(), setUpload(limit), leave()}.
// The player has state(name, reason, explanation), play(segment) and stopped(error).
export async function join(link, upload, player) {
  const response = await fetch(new URL("built/mesh.bin", import.meta.url));
  if (!response.ok) throw new Error(`the player could not be fetched (status ${response.status})`);
  const wasm = new Response(await unpacked(response.body), { headers: { "Content-Type": "application/wasm" } });
  const go = new Go();
  const { instance } = await WebAssembly.instantiateStreaming(wasm, go.importObject);
  return new Promise((joined, reject) => {
    globalThis.layermeshHost = {
      link, upload, joined,
      badLink: (why) => reject(new URIError(why)),
      connect: (...args) => new Connection(...args),
      socket: (...args) => new Socket(...args),
      // An exception must never reach Go, where it would be a panic.
      state: (...status) => queueMicrotask(() => player.state(...status)),
      play: (segment) => queueMicrotask(() => player.play(segment)),
    };
    go.exit = (status) => status && player.stopped(new Error("the peer has crashed"));
    go.run(instance);
  });
}
