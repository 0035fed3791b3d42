// Starts the peer, which is Go's, as WebAssembly. See ../wasm.

import "./timers.js";
import "./built/wasm_exec.js";
import { Connection, Socket } from "./pipes.js";

// join resolves to the running peer: {name, stats(), setUpload(limit), leave()}.
// The player has state(name, reason, explanation), play(segment) and stopped(error).
export async function join(link, upload, player) {
  const response = await fetch(new URL("built/mesh.bin", import.meta.url));
  if (!response.ok) throw new Error(`the player could not be fetched (status ${response.status})`);
  const wasm = new Response(response.body.pipeThrough(new DecompressionStream("gzip")), {
    headers: { "Content-Type": "application/wasm" },
  });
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
