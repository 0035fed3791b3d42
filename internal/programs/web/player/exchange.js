// How messages and timers cross between the page and the peer: see ../wasm/exchange.go. Go's ordinary way in and out looks each name up,
// keeps a handle for each object and runs its scheduler. For a few hundred messages a second, that costs more than all that is done with them.

import { BULK, DESCRIBED, OPENED } from "./pipes.js";
import { clearTimeout, setTimeout } from "./timers.js";

// The goroutines and Go's own timers that a direct call starts wait for an ordinary one. So a timer takes that way if none has for so many ms.
const LONGEST_DIRECT = 100;
const NOTHING = new Uint8Array();

/**
 * @typedef {{ send(lane: number, bytes: Bytes): void, buffered(lane: number): number }} Outlet
 * @typedef {{ id: number, kind: number, bytes: Uint8Array, complete: boolean, at: number }} Arrival
 */

export class Exchange {
  /** @type {Map<number, Outlet>} By the peer's numbers for them. */
  #pipes = new Map();
  /** @type {Map<number, number>} Likewise. */
  #timers = new Map();
  /** @type {Arrival[]} */
  #waiting = [];
  #taken = 0; // of those
  #holding = false;
  #now = 0; // as of the last arrival
  #scheduled = 0; // when the peer was last called in the ordinary way
  #ordinary = () => {};
  #direct = () => {};
  /** @type {WebAssembly.Memory | undefined} */
  #memory;

  /**
   * @param {WebAssembly.Instance} instance
   * @param {{ exited: boolean }} go
   */
  attach({ exports }, go) {
    this.#memory = /** @type {WebAssembly.Memory} */ (exports.mem);
    this.#direct = () => go.exited || /** @type {() => void} */ (exports.drain)();
  }

  // The peer calls these directly.
  imports = {
    /** @type {(id: number, lane: number, at: number, length: number) => void} */
    send: (id, lane, at, length) => this.#pipes.get(id)?.send(lane, this.#bytes(at, length)),
    /** @type {(id: number, lane: number) => number} */
    buffered: (id, lane) => this.#pipes.get(id)?.buffered(lane) ?? 0,
    /** @type {(id: number, ms: number) => void} */
    ring: (id, ms) => {
      clearTimeout(this.#timers.get(id) ?? 0);
      this.#timers.set(id, setTimeout(() => this.#rung(id), ms));
    },
    /** @param {number} id */
    forget: (id) => {
      clearTimeout(this.#timers.get(id) ?? 0);
      this.#timers.delete(id);
      this.#pipes.delete(id);
    },
    /** @param {number} on */
    hold: (on) => void (this.#holding = Boolean(on)),
    /** @param {number} at */
    peek: (at) => {
      const next = this.#waiting[this.#taken];
      if (!next) return (this.#waiting.length = this.#taken = 0);
      const fields = [next.id, next.kind, next.bytes.length, Number(next.complete), 1000 * Math.min(this.#now - next.at, 1000)];
      new Int32Array(this.#buffer, at >>> 0, fields.length).set(fields);
      return 1;
    },
    /** @type {(at: number, length: number) => void} */
    take: (at, length) => {
      const { bytes } = this.#waiting[this.#taken++];
      if (length) this.#bytes(at, length).set(bytes);
    },
  };

  // And these through its host.
  host = {
    /** @param {() => void} drain has it take all that is waiting */
    answerTo: (drain) => void (this.#ordinary = drain),
    /** @type {(id: number, pipe: Outlet) => void} */
    enrol: (id, pipe) => void this.#pipes.set(id, pipe),
    /** @type {(id: number, neighbour: boolean) => PipeListener} Only the messages of neighbours are many, and only those are ever held. */
    listener: (id, neighbour) => (kind, detail, complete) => {
      this.#add(id, kind, kind === DESCRIBED ? new TextEncoder().encode(String(detail)) : detail instanceof Uint8Array ? detail : NOTHING, complete === true);
      if (!neighbour || kind > BULK) this.#ordinary();
      else if (!this.#holding) this.#direct();
    },
  };

  /** @type {(id: number, kind: number, bytes: Uint8Array, complete: boolean) => void} */
  #add = (id, kind, bytes, complete) => void this.#waiting.push({ id, kind, bytes, complete, at: (this.#now = performance.now()) });

  /** @param {number} id */
  #rung(id) {
    this.#add(id, OPENED, NOTHING, false);
    if (this.#now < this.#scheduled + LONGEST_DIRECT) return this.#direct();
    this.#scheduled = this.#now;
    this.#ordinary();
  }

  get #buffer() {
    return /** @type {WebAssembly.Memory} */ (this.#memory).buffer;
  }

  /** @type {(at: number, length: number) => Bytes} */
  #bytes = (at, length) => new Uint8Array(this.#buffer, at >>> 0, length);
}
