// The browser's WebRTC and WebSockets, in the shape of Go's transport.Stack.
// No call throws, or reports an event before it has returned.

import { forbid } from "./policy.js";
import { hear } from "./route.js";
import { setTimeout } from "./timers.js";

// Events, as wasm/exchange.go numbers them. A message's is its lane.
export const CONTROL = 0, BULK = 1, DESCRIBED = 2, OPENED = 3, CLOSED = 4;

// How long a closing connection waits for its last words to leave, in ms.
const DRAIN = 500;
// How long a block is tried for, in ms: Go's mesh.BulkLifetime.
const BULK_LIFETIME = 1500;

/** @type {Promise<RTCCertificate> | undefined} */
let certificate;
/** @type {boolean | undefined} Whether a connection has ever been made, once one has been tried. */
let made;

// WebRTC may be missing, or be there only to refuse.
export const hasNoWebRTC = () => made === false;

// One certificate serves every connection: making one takes longer than a round trip.
/** @param {RTCIceServer[]} iceServers */
async function newConnection(iceServers) {
  made ??= false;
  certificate ??= RTCPeerConnection.generateCertificate(/** @type {EcKeyGenParams} */ ({ name: "ECDSA", namedCurve: "P-256" }));
  const connection = new RTCPeerConnection({ iceServers, certificates: [await certificate] });
  made = true;
  return connection;
}

// hasHint reports whether the page has opened a socket already, and that may yet be of use.
/** @param {string} url */
export function hasHint(url) {
  const socket = globalThis.layermeshHint?.socket;
  return socket?.url === url && socket.readyState <= WebSocket.OPEN;
}

// newSocket returns a WebSocket, which the page may have opened already, and the messages that it has had.
/** @param {string} url */
function newSocket(url) {
  const hint = globalThis.layermeshHint, usable = hasHint(url);
  if (hint) globalThis.layermeshHint = undefined;
  if (hint && usable) return hint;
  hint?.socket.close();
  try {
    return { socket: Object.assign(new WebSocket(url), { binaryType: "arraybuffer" }), heard: [] };
  } catch (error) {
    // A secure page may open only secure sockets.
    if (error instanceof DOMException && error.name === "SecurityError") forbid(url);
    throw error;
  }
}

class Pipe {
  /** @type {(WebSocket | RTCDataChannel)[]} */
  lanes = [];
  /** @type {PipeListener | null} */
  listener;
  steps = Promise.resolve();

  /** @param {PipeListener} listener */
  constructor(listener) {
    this.listener = listener;
  }

  /** @param {Parameters<PipeListener>} event */
  emit(...event) {
    this.listener?.(...event);
  }

  // Any failure has the same cure: the mesh tries someone else.
  /** @param {() => Promise<void> | void} step */
  attempt(step) {
    this.steps = this.steps.then(() => (this.listener ? step() : undefined)).catch(() => this.close());
  }

  /**
   * @param {number} lane
   * @param {unknown} data
   */
  receive(lane, data) {
    if (data instanceof ArrayBuffer) this.emit(lane, new Uint8Array(data));
  }

  /**
   * @param {number} lane
   * @param {Bytes} bytes
   */
  send(lane, bytes) {
    try {
      this.lanes[lane].send(bytes);
    } catch {
      this.close();
    }
  }

  /** @param {number} lane */
  buffered(lane) {
    return this.lanes[lane]?.bufferedAmount ?? 0;
  }

  close() {
    const listener = this.listener;
    if (!listener) return;
    this.listener = null;
    this.lanes[CONTROL]?.close();
    setTimeout(() => listener(CLOSED));
  }
}

export class Socket extends Pipe {
  /**
   * @param {string} url
   * @param {PipeListener} listener
   */
  constructor(url, listener) {
    super(listener);
    this.attempt(() => {
      const { socket, heard } = newSocket(url);
      this.lanes[CONTROL] = socket;
      socket.onopen = () => this.emit(OPENED);
      socket.onmessage = (e) => this.receive(CONTROL, e.data);
      // One that the site's policy refuses has an error, and is never closed.
      socket.onclose = socket.onerror = () => this.close();
      if (socket.readyState === WebSocket.OPEN) this.emit(OPENED);
      for (const data of heard) this.receive(CONTROL, data);
    });
  }
}

export class Connection extends Pipe {
  /** @type {RTCPeerConnection | null} */
  pc = null;
  opened = 0; // when it did

  // It answers the offer, or makes one if that is empty.
  /**
   * @param {RTCIceServer[]} iceServers
   * @param {string} offer
   * @param {PipeListener} listener
   */
  constructor(iceServers, offer, listener) {
    super(listener);
    this.attempt(async () => {
      const pc = (this.pc = await newConnection(iceServers));
      pc.onconnectionstatechange = () => pc.connectionState === "failed" && this.close();
      pc.onicecandidate = (e) => this.emit(DESCRIBED, pc.localDescription?.sdp ?? "", !e.candidate);
      this.lanes = [CONTROL, BULK].map((id) =>
        Object.assign(pc.createDataChannel("", { negotiated: true, id, ...(id === BULK && { maxPacketLifeTime: BULK_LIFETIME }) }), {
          binaryType: "arraybuffer",
          onopen: () => this.open(),
          onmessage: (/** @type {MessageEvent} */ e) => (this.open(), this.hear(), this.receive(id, e.data)),
          // Only the control lane ends the connection, so that its last words are heard.
          onclose: () => id === CONTROL && this.close(),
        }),
      );
      if (offer) await pc.setRemoteDescription({ type: "offer", sdp: offer });
      await pc.setLocalDescription();
    });
  }

  hear() {
    hear(this.opened);
  }

  // The lanes open together, though their events may come either side of a message.
  open() {
    if (this.opened) return;
    this.opened = performance.now();
    this.emit(OPENED);
  }

  /** @param {string} sdp */
  accept(sdp) {
    this.attempt(() => this.pc?.setRemoteDescription({ type: "answer", sdp }));
  }

  /** @param {string} candidate */
  addCandidate(candidate) {
    this.attempt(() => this.pc?.addIceCandidate({ candidate, sdpMid: "0" }));
  }

  close() {
    if (this.listener) setTimeout(() => this.release(), DRAIN);
    super.close();
  }

  // Go holds this object until its own collector runs, and Chromium counts a closed
  // connection that is still held toward the 500 that a page may have.
  release() {
    this.pc?.close();
    [this.pc, this.lanes] = [null, []];
  }
}
