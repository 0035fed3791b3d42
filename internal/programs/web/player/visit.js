// The page's way to a tracker: a data channel straight to its UDP port, or else a WebSocket. It is the same as network/rtc/caller.go.
// No local description is edited, which browsers are ceasing to allow. The tracker's answer is written here, from what the link says of it.

import { ask, knock, KNOCKING, readDirect, time } from "./knock.js";
import { CLOSED, Connection, CONTROL, hasHint, OPENED, Socket } from "./pipes.js";
import { clearTimeout, setTimeout } from "./timers.js";

// Times are in ms. A socket is tried as well if a knock has had no answer in HEDGE. A check has that and two of the knock's round trips,
// and the door is then asked again. The channel then has OPENING.
const HEDGE = 300, OPENING = 2500;
// A quote is reserved only within FRESH, by checks that go on for BOOKING. A pass is shown from EARLY before its turn until LATE after.
const FRESH = 2000, BOOKING = 120, EARLY = 250, LATE = 5000, LONGEST_LIFE = 30_000;
// No shorter wait than LEAST_GAIN is brought forward: see core/door/streams.go.
const LEAST_GAIN = 3000;
// The door has LONGEST_BOOKING to say so. Any longer, and the peer would call again before it was told its turn.
const LONGEST_BOOKING = 600;

/** @typedef {import("./knock.js").Turn} Turn */

// Channel is a connection to a tracker. That is no neighbour, and says nothing of the page's route.
class Channel extends Connection {
  hear() {}

  /**
   * show gives the tracker's answer, whose user name is all that the first packet can say.
   * @param {"call" | "book"} verb
   * @param {string} direct
   * @param {Turn} turn
   * @param {(state: RTCIceConnectionState) => void} changed
   */
  show(verb, direct, { door, pass }, changed) {
    const { fingerprint } = readDirect(direct);
    this.attempt(() => this.pc?.addEventListener("iceconnectionstatechange", () => this.pc && changed(this.pc.iceConnectionState)));
    this.accept([
      "v=0", "o=- 1 1 IN IP4 0.0.0.0", "s=-", "t=0 0", "a=group:BUNDLE 0", "m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "c=IN IP4 0.0.0.0",
      "a=mid:0", "a=sctp-port:5000", "a=setup:active", `a=ice-ufrag:${verb}${pass}${fingerprint.slice(0, 8).join("")}`, `a=ice-pwd:${"layermesh".repeat(3)}`,
      `a=fingerprint:sha-256 ${fingerprint.join(":").toUpperCase()}`, `a=candidate:1 1 udp 1 ${door.ip} ${door.port} typ host`, "",
    ].join("\r\n"));
  }

  // drop closes it with no time for last words, or for more checks.
  drop() {
    this.close();
    this.release();
  }
}

// Whether the last knock went unanswered, and the socket did not.
let noUDP = false;

/** @param {string} direct */
async function enquire(direct) {
  const turn = await ask(direct);
  noUDP &&= !turn;
  return turn;
}

/** @type {(Turn & { direct: string })[]} Those that the page's players have been told. Two may be in one queue. */
export const turns = globalThis.layermeshVisit?.turns ?? [];

// A tracker that said nothing at a turn may have been restarting, and will honour it later.
/** @param {Turn} turn */
const lapses = ({ at, unheard }) => at + (unheard ? LONGEST_LIFE : LATE);

/**
 * recall removes one that will do.
 * @param {string} direct
 * @param {(turn: Turn) => boolean} suits
 */
function recall(direct, suits) {
  const found = turns.find((turn) => turn.direct === direct && suits(turn));
  turns.splice(0, Infinity, ...turns.filter((turn) => turn !== found && time() < (turn.reserved ? lapses(turn) : turn.told + FRESH)));
  return found;
}

/**
 * book reserves a turn. It resolves to whether the door has answered, as it does if it has an earlier turn for this stream.
 * @param {string} direct
 * @param {Turn} turn
 */
function book(direct, turn) {
  return new Promise((resolve) => {
    const long = turn.at - turn.told >= LEAST_GAIN, booking = new Channel([], "", () => {});
    const wait = long ? Math.min(HEDGE + 2 * turn.trip, LONGEST_BOOKING) : BOOKING;
    const end = (answered = false) => {
      booking.drop();
      resolve(answered);
    };
    booking.show("book", direct, turn, (state) => state === "connected" ? end(true) : setTimeout(end, wait));
    setTimeout(end, KNOCKING);
    if (!long) resolve(false);
  });
}

/**
 * reserve books a turn at a door that has had no room. It resolves to the wait in ms, or to -1.
 * @param {string} url of the tracker's socket
 * @param {string} direct or nothing
 * @param {object} owner who alone may keep the turn
 */
export async function reserve(url, direct, owner) {
  if (!direct) {
    const { hostname, port, protocol } = new URL(url);
    const turn = await knock({ ip: hostname.replace(/[[\]]/g, ""), port: Number(port) || (protocol === "wss:" ? 443 : 80) });
    return turn?.reserved ? turn.at - turn.told : -1;
  }
  if (turns.some((turn) => turn.direct === direct && turn.owner === owner && turn.reserved && turn.unheard && time() < lapses(turn))) return -1; // it is shown again
  /** @type {Turn | undefined} */
  let turn = recall(direct, (turn) => (!turn.reserved || turn.owner === owner) && time() < turn.told + FRESH) ?? (await enquire(direct));
  if (!turn) return -1;
  if (!turn.reserved && turn.at > turn.told && await book(direct, turn)) {
    const again = await enquire(direct);
    if (again && again.at < turn.at) turn = again;
  }
  turns.push({ ...turn, direct, owner, reserved: true });
  // With no wait there is no queue, and the peer just calls again.
  return turn.reserved || turn.at > turn.told ? Math.max(turn.at - time(), 0) : -1;
}

// Visit becomes whichever of the two is the first to bring a message.
export class Visit {
  /** @type {PipeListener | null} */
  listener;
  #url;
  /** @type {Channel | undefined} From the knock's answer, until it has closed. */
  #channel;
  /** @type {Socket | undefined} */
  #socket;
  /** @type {Channel | Socket | undefined} */
  #winner;
  #timer = 0;
  #answered = false; // a check

  /**
   * @param {string} url
   * @param {string} direct or nothing
   * @param {PipeListener} listener
   * @param {object} [owner] of any turn that it is to keep
   */
  constructor(url, direct, listener, owner) {
    this.listener = listener;
    this.#url = url;
    // A page that came from the tracker has had a socket open since before this script was here.
    if (!direct || hasHint(url)) this.#trySocket();
    else this.#call(direct, owner).catch(() => this.#trySocket());
  }

  get isDirect() {
    return this.#winner instanceof Channel;
  }

  /**
   * @param {string} direct
   * @param {object} [owner]
   */
  async #call(direct, owner) {
    const held = recall(direct, (turn) => turn.owner === owner && turn.reserved && time() >= turn.at - EARLY && time() < lapses(turn));
    const asking = held ?? enquire(direct), channel = this.#enter((listener) => new Channel([], "", listener));
    // A busy page may take long to make its first connection, and the knock has not left until then.
    if (noUDP && !held) this.#trySocket();
    else channel.steps.then(() => this.#channel || this.#hedge(HEDGE));
    const turn = await asking, waits = turn && turn.at > time() + EARLY;
    if (turn && !waits && this.listener && !this.#winner && channel.listener) {
      this.#channel = channel;
      this.#hedge(HEDGE + 2 * turn.trip, () => this.#knockAgain({ ...turn, direct, owner, unheard: true }));
      channel.show("call", direct, turn, (state) => state === "connected" && ((this.#answered = true), this.#hedge(OPENING)));
      return;
    }
    channel.drop();
    if (!turn) noUDP = Boolean(this.#winner);
    if (waits) turns.push({ ...turn, direct, owner });
    if (waits && !this.#winner) this.close();
    else this.#trySocket();
  }

  /**
   * knockAgain finds out why a check has had no answer. If the door has put the visit off, a socket would only be refused too.
   * @param {(typeof turns)[number]} shown
   */
  async #knockAgain(shown) {
    if (!this.listener || this.#winner) return;
    const { direct, owner } = shown, turn = await ask(direct);
    if (this.#answered || this.#winner) return;
    if (!turn) turns.push(shown);
    // UDP has worked, so the door is away, and must not come back to a pile of sockets.
    if (!turn && shown.reserved && shown.at > shown.told + EARLY) return this.close();
    if (!turn?.reserved && !(turn && turn.at > turn.told + EARLY)) return this.#trySocket();
    turns.push({ ...turn, direct, owner });
    this.close();
  }

  /**
   * @param {number} ms after which the socket is tried
   * @param {() => unknown} next or this is done
   */
  #hedge(ms, next = () => this.#trySocket()) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(next, ms);
  }

  #trySocket() {
    if (this.listener && !this.#winner) this.#socket ??= this.#enter((listener) => new Socket(this.#url, listener));
  }

  /**
   * @template {Channel | Socket} P
   * @param {(listener: PipeListener) => P} open
   */
  #enter(open) {
    const pipe = open((...event) => {
      if (event[0] === CLOSED) this.#lose(pipe);
      if (event[0] !== CONTROL) return;
      if (!this.#winner) this.#win(pipe);
      if (this.#winner === pipe) this.listener?.(...event);
    });
    return pipe;
  }

  /** @param {Channel | Socket} pipe */
  #win(pipe) {
    this.#winner = pipe;
    (pipe === this.#socket ? this.#channel : this.#socket)?.close();
    this.listener?.(OPENED);
  }

  // A knock or a check that is still unanswered is not waited for.
  /** @param {Channel | Socket} pipe */
  #lose(pipe) {
    if (pipe === this.#channel) this.#trySocket();
    const hopeless = this.#socket && !this.#socket.listener && !(this.#answered && this.#channel?.listener);
    if (this.#winner ? pipe === this.#winner : hopeless) this.close();
  }

  /** @param {Parameters<Socket["send"]>} message */
  send(...message) {
    this.#winner?.send(...message);
  }

  /** @param {number} lane */
  buffered(lane) {
    return this.#winner?.buffered(lane) ?? 0;
  }

  close() {
    const listener = this.listener;
    if (!listener) return;
    this.listener = null;
    this.#channel?.drop();
    this.#socket?.close();
    setTimeout(() => listener(CLOSED));
  }
}
