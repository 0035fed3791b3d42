// Shakes hands with a few parents while the peer is downloading.
//
// The page knows none of the mesh's messages. It gives a tracker plain offers, and the tracker finds the parents and
// brings back their answers: see network/transport/usher.go. The peer then takes over the pipes, and hears all that they have said.

import { firstToAnswer, fromBase64, socketOf } from "./link.js";
import { CLOSED, Connection, CONTROL, DESCRIBED } from "./pipes.js";
import { setTimeout } from "./timers.js";
import { joined } from "./verify.js";
import { Visit } from "./visit.js";

// A tracker hangs up on a socket whose peer has not spoken in 4 s. An older one than this, in ms, is not worth the risk.
const FRESH = 3000;
// A newcomer dials so many at once.
const FIRST_DIALS = 6;
// An offer is sent only once. So it waits up to GATHERING ms for a STUN server's answer, if there is
// a server, and then SIBLINGS for the candidates of the computer's other addresses.
const GATHERING = 400, SIBLINGS = 30;
const CONTEXT = "layermesh usher\0";

// Held keeps what a pipe says, until the peer is there to hear it.
/** @template {Visit | Connection} P */
class Held {
  /** @type {Parameters<PipeListener>[]} */
  #events = [];
  /** @type {PipeListener | undefined} */
  #listener;
  #taken = false;

  /**
   * @param {(listener: PipeListener) => P} open
   * @param {PipeListener} overhear is told of each event as it comes
   */
  constructor(open, overhear) {
    this.pipe = open((...event) => {
      overhear(...event);
      if (this.#listener) this.#listener(...event);
      else this.#events.push(event);
    });
  }

  get available() {
    return !this.#taken && Boolean(this.pipe.listener);
  }

  // take returns a function that has the listener told all, from the beginning.
  /** @param {PipeListener} listener */
  take(listener) {
    this.#taken = true;
    return () => queueMicrotask(() => {
      for (let event; (event = this.#events.shift()); ) listener(...event);
      this.#listener = listener;
    });
  }
}

// readAnswer returns nothing for a message that is meant for the peer.
/** @param {unknown} message */
function readAnswer(message) {
  const found = message instanceof Uint8Array && new TextDecoder().decode(message).match(/^(\d) (\w+) (v=0.*)$/s);
  return found ? { index: Number(found[1]), token: found[2], sdp: found[3] } : undefined;
}

export class Handshakes {
  #ice; #open;
  /** @type {Map<string, Held<Visit>>} By address. */
  #sockets = new Map();
  #began = performance.now();
  /** @type {Promise<{ socket: Visit, challenge: Uint8Array }>} */
  #challenge;
  /** @type {{ held: Held<Connection>, offer: Promise<string> }[]} */
  #dials = [];
  /** @type {Held<Connection> | undefined} The one that the peer is adopting. */
  #adopted;
  /** @type {Bytes | undefined} Of the key by which the tracker knows the page, once it does. */
  #seed;
  #over = false;
  /** @type {Set<string>} The sockets that closed with nothing said, as a crowded tracker's do. */
  #refused = new Set();

  // It opens the socket and makes the offers, which troubles no other viewer.
  /** @param {import("./link.js").Link} link */
  constructor(link) {
    const { ice, open } = link;
    this.#ice = ice.join();
    this.#open = open;
    this.#challenge = firstToAnswer(link, (tracker) => this.#call(socketOf(tracker), link.direct[link.trackers.indexOf(tracker)] ?? ""));
    this.#challenge.catch(() => {}); // the peer will try again
    // A place on a TURN server is too dear to take on a guess.
    if (ice.every((urls) => urls.startsWith("stun:"))) this.#dials = Array.from({ length: FIRST_DIALS }, () => this.#dial(ice));
    setTimeout(() => this.close(), this.#began + FRESH - performance.now());
  }

  /**
   * @param {string} url
   * @param {string} direct
   * @returns {Promise<{ socket: Visit, challenge: Uint8Array }>}
   */
  #call(url, direct) {
    return new Promise((resolve, reject) => {
      if (this.#over) return;
      let heard = false;
      const held = new Held((listener) => this.#takeOver(direct, listener) ?? new Visit(url, direct, listener), (kind, message) => {
        if (kind === CLOSED && !heard && !this.#over) this.#refused.add(url);
        heard ||= message instanceof Uint8Array;
        const answer = readAnswer(message);
        if (answer) this.#dials[answer.index]?.held.pipe.accept(answer.sdp);
        else if (message instanceof Uint8Array) resolve({ socket: held.pipe, challenge: message });
        else if (kind === CLOSED) reject(new Error("the tracker's socket has closed"));
      });
      this.#sockets.set(url, held);
    });
  }

  /**
   * takeOver returns the visit that first-visit.js has begun, if that will do.
   * @param {string} direct
   * @param {PipeListener} listener
   */
  #takeOver(direct, listener) {
    const first = globalThis.layermeshVisit;
    globalThis.layermeshVisit = undefined;
    if (first?.direct !== direct || performance.now() - first.began > FRESH) return void first?.visit.close();
    this.#began = first.began;
    queueMicrotask(() => {
      for (const event of first.heard.splice(0)) listener(...event);
      first.listener = listener;
    });
    return first.visit;
  }

  // A tracker takes a second call for that of a viewer with no UDP, which costs it far more to answer.
  get refused() {
    return this.#refused.size === this.#sockets.size;
  }

  // lasts reports whether it will be of use to a peer that starts in so many ms.
  /** @param {number} ms */
  lasts(ms) {
    return performance.now() - this.#began + ms < FRESH;
  }

  // The first estimates of a download are far too long. Until half of its time has gone, waiting for a better one leaves time to begin afresh.
  get isYoung() {
    return this.lasts(FRESH / 2);
  }

  /** @param {string[]} ice */
  #dial(ice) {
    let sdp = "", gathered = () => {};
    const complete = new Promise((resolve) => (gathered = () => resolve(null)));
    const held = new Held((listener) => new Connection(ice.map((urls) => ({ urls })), "", listener), (kind, description, whole) => {
      if (kind === DESCRIBED && !sdp) setTimeout(gathered, GATHERING);
      if (kind === DESCRIBED) sdp = `${description}`;
      if (kind === DESCRIBED && (!ice.length || sdp.includes(" typ srflx"))) setTimeout(gathered, SIBLINGS);
      if ((kind === DESCRIBED && whole) || kind === CLOSED) gathered();
    });
    return { held, offer: complete.then(() => sdp) };
  }

  // offer sends them. It does nothing without a ticket that is needed, or without WebCrypto: the peer then sends them itself.
  async offer() {
    if (!this.#open) return;
    try {
      const { privateKey } = /** @type {CryptoKeyPair} */ (await crypto.subtle.generateKey("Ed25519", true, ["sign"]));
      const { d = "", x = "" } = await crypto.subtle.exportKey("jwk", privateKey);
      const { socket, challenge } = await this.#challenge;
      const send = (/** @type {Bytes} */ message) => this.#over || socket.send(CONTROL, message);
      const signature = await crypto.subtle.sign("Ed25519", privateKey, joined(CONTEXT, challenge));
      if (!(await this.#dials[0]?.offer) || this.#over) return;
      this.#seed = fromBase64(d);
      send(joined(CONTEXT, fromBase64(x), new Uint8Array(signature)));
      for (const { offer } of this.#dials) send(joined((await offer) || "none"));
    } catch {}
  }

  // finish leaves the socket to the peer, and returns the seed of the key that it must use, if any.
  finish() {
    this.#over = true;
    return this.#seed;
  }

  // close ends all that the peer has not taken.
  close() {
    this.#over = true;
    for (const held of [...this.#sockets.values(), ...this.#dials.splice(0).map(({ held }) => held)]) if (held.available) held.pipe.close();
  }

  /**
   * socket gives the peer the one that is open, if that will do, or the news that it was refused.
   * @param {string} url
   * @param {PipeListener} listener
   * @param {(token: string) => void} adopt has the peer ask for a connection that has been answered
   */
  socket(url, listener, adopt) {
    const held = this.#sockets.get(url);
    if (!held || !(this.#refused.delete(url) || held.available)) return;
    held.take((...event) => {
      const answer = readAnswer(event[1]);
      if (!answer) return listener(...event);
      this.#adopted = this.#dials[answer.index]?.held;
      if (this.#adopted?.available) adopt(answer.token);
      this.#adopted = undefined;
    })();
    return held.pipe;
  }

  /**
   * connect gives it the connection that it is adopting, or else one whose offer has gone to nobody.
   * @param {RTCIceServer[]} iceServers
   * @param {string} offer
   * @param {PipeListener} listener
   */
  connect(iceServers, offer, listener) {
    // The peer must have read the answer before it hears that the connection is open.
    if (this.#adopted) return Object.assign(this.#adopted.pipe, { accept: this.#adopted.take(listener) });
    if (offer || this.#seed || this.#ice !== iceServers.map(({ urls }) => urls).join()) return;
    const spare = this.#dials.shift()?.held;
    spare?.take(listener)();
    return spare?.pipe;
  }
}
