// Plays the base from a relay or a CDN while the peer is downloading, and then hands over all that it has fetched.
//
// It asks one server, once for each object. Whatever goes wrong, it leaves the cure to the peer.

import { get } from "./fetch.js";
import { firstToAnswer, under } from "./link.js";
import { now, sleep } from "./timers.js";
import { checkBase, contradict, identify, inTime, openManifest, originTime } from "./verify.js";

// Times are in ms. A first base takes about FIRST_TRIPS round trips to come, on a new connection.
const FIRST_TRIPS = 3;
// The peer's download would fill the line's queue and treble each of those, so it waits, for up to RIGHT_OF_WAY.
const RIGHT_OF_WAY = 1000;
// The rest are asked for so long AHEAD of when they are due, since they queue behind the peer's download.
const AHEAD = 3000;
// It looks at the time every TICK. After a LONG_GAP the computer may have slept, or its clock been set.
const TICK = 20, LONG_GAP = 1000;
// Until there is a peer, nobody counts what a viewer takes or holds it to the broadcaster's cap. So it ends after LONGEST.
const LONGEST = 30000;
// The peer waits so long for what is on its way, which it would otherwise ask for again.
const LAST_CALL = 1000;
// A busy computer takes up to START_UP to start the peer, so a segment that is wanted by then is handed over first.
const START_UP = 400;
// No manifest or reading of the time has more bytes.
const MOST_MANIFEST = 4 << 10, MOST_READING = 128 << 10;
// No broadcast has more segments on their way.
const MOST_IN_FLIGHT = 128;
// A first picture waits so long for a tracker to bear out a relay's time.
const SECOND_OPINION = 500;

const localTime = () => 1000 * now();

/**
 * @typedef {object} Fetch One segment's. It has each part once that has been checked.
 * @property {import("./verify.js").Manifest} [manifest]
 * @property {Bytes} [raw] the manifest, as signed
 * @property {Bytes} [base]
 * @property {boolean} [denied] whether the server says that it has no such segment
 * @property {Promise<void> | null} pending
 */

export class Prelude {
  /** @type {Promise<unknown> | undefined} It resolves once the peer's download may begin. */
  underWay;
  #giveWay = () => {};
  #link; #player; #source;
  /** @type {AbortController[]} */
  #requests = [];
  #over = false;
  /** @type {Map<number, Fetch>} */
  #fetches = new Map();
  /** @type {import("./verify.js").Reading & { server: string } | undefined} */
  #reading;
  #trustedFrom = 0; // when it may be played by
  #looked = 0; // when it last used that
  #ahead = AHEAD;
  #sooner = 0; // than the player asks for them
  #next = 0; // the number after the last that was played or skipped, or 0 before a first picture

  /**
   * @param {import("./link.js").Link} link
   * @param {Pick<import("./mesh.js").Host, "lead" | "play" | "prelude">} player
   * @param {AbortSignal} signal
   */
  constructor(link, player, signal) {
    this.#link = link;
    this.#player = player;
    this.#source = link.relay ?? link.cdn ?? "";
    signal.addEventListener("abort", () => this.#stop());
    // With tickets the objects' addresses are secret. A page that is not secure has no WebCrypto.
    if (!this.#source || !link.open || !crypto.subtle) return;
    this.underWay = Promise.race([new Promise((resolve) => (this.#giveWay = () => resolve(null))), sleep(RIGHT_OF_WAY)]);
    this.#run().catch(() => {}).then(async () => {
      this.#giveWay();
      await sleep(AHEAD); // for the last to be shown
      if (!this.#over) player.prelude(false);
    });
  }

  // finish resolves once it has stopped, to a function that gives the peer its head start, as ../wasm/headstart.go reads it.
  async finish() {
    this.#ahead = 0;
    // It counts ticks, since nothing can arrive while the page itself stands still.
    for (let waited = 0; waited < LAST_CALL && [...this.#fetches.values()].some((f) => f.pending); waited += TICK) await sleep(TICK);
    this.#sooner = START_UP;
    if (this.#next) await sleep(TICK);
    this.#stop();
    return () => {
      const fetched = [...this.#fetches].filter(([, { raw }]) => raw).map(([seq, { raw, base }]) => ({ seq, raw, base }));
      this.#fetches.clear();
      // The peer can carry on only from a manifest, so it may report again some that were skipped for want of theirs.
      const next = Math.max(0, ...fetched.map(({ seq }) => (seq < this.#next ? seq + 1 : 0)));
      return { source: this.#source, fetched, next, reading: this.#stale || this.#trustedFrom === Infinity ? undefined : this.#reading, now: localTime() };
    };
  }

  /** @param {number} seq */
  hasReported(seq) {
    return seq < this.#next;
  }

  get #stale() {
    return localTime() > this.#looked + LONG_GAP;
  }

  #stop() {
    this.#over = true;
    for (const request of this.#requests.splice(0)) request.abort();
  }

  async #run() {
    const identity = await identify(this.#link), began = performance.now();
    const second = this.#timeRelay && this.#askTrackers(identity).catch(() => {});
    let reading = (this.#reading = await this.#readTime(identity)), looked = (this.#looked = localTime());
    if (second) {
      this.#trustedFrom = looked + SECOND_OPINION;
      second.then((other) => (this.#trustedFrom = other && contradict(reading, other) ? Infinity : 0));
    }
    const { segment, sent, answered } = reading;
    // The server's word on the numbers is only a guide to what to ask for.
    const inFlight = Math.floor((reading.newestDue - originTime(reading, looked + FIRST_TRIPS * (answered - sent)).latest) / segment);
    if (segment < 100 || inFlight < 0 || inFlight > MOST_IN_FLIGHT) return;
    let seq = Math.max(reading.newest - inFlight, 0), due = 0;

    while (performance.now() < began + LONGEST) {
      if (seq > reading.newest || this.#stale) reading = this.#reading = await this.#readTime(identity);
      if (this.#over || seq > reading.newest || this.#trustedFrom === Infinity) return;
      if (!this.#next) due = reading.newestDue - (reading.newest - seq) * segment;
      const { manifest, base, pending, denied } = this.#fetch(identity, seq), { earliest, latest } = originTime(reading, (looked = this.#looked = localTime()));
      const left = (due = manifest?.due ?? due) - latest, playable = manifest && base && looked >= this.#trustedFrom && inTime(manifest, reading, looked);
      if (!this.#next && (denied || left < -segment)) { // it is from before a break
        seq++;
        continue;
      }
      if (base || this.#next) for (let n = 1; Math.max(left, 0) + n * segment < this.#ahead; n++) this.#fetch(identity, seq + n);
      else if (!pending) return;
      if (base) this.#giveWay();

      if (left > (playable ? 1000 * this.#player.lead() + this.#sooner : 0)) {
        await Promise.race([sleep(TICK), ...(pending ? [pending] : [])]);
        continue;
      }
      if (playable) {
        const { ladder, delay, count } = manifest, run = { count };
        this.#player.prelude(true);
        this.#player.play({ seq, layers: 1, run, ladder, delay: delay / 1000, left: (looked + left - localTime()) / 1000, doubt: (latest - earliest) / 1000, due: (looked + left) / 1000, base, top: base });
      } else if (this.#next) {
        this.#player.play(/** @type {DueSegment} */ ({ seq, layers: 0 }));
      }
      [seq, due] = [seq + 1, due + segment];
      if (playable || this.#next) this.#next = seq;
    }
  }

  // A tracker that served the page has a connection open already. Otherwise the relay is quicker.
  get #timeRelay() {
    const { relay, tracker } = this.#link;
    return relay && new URL(tracker).origin !== location.origin ? relay : undefined;
  }

  // A CDN is never asked the time, since it might have kept the answer.
  /** @param {import("./verify.js").Identity} identity */
  #readTime(identity) {
    const { relay } = this.#link;
    if (this.#timeRelay) return this.#askTime(this.#timeRelay, identity.tag);
    return this.#askTrackers(identity).catch((error) => (relay ? this.#askTime(relay, identity.tag) : Promise.reject(error)));
  }

  /** @param {import("./verify.js").Identity} identity */
  #askTrackers({ tag }) {
    return firstToAnswer(this.#link, (server) => this.#askTime(server, tag));
  }

  /**
   * @param {string} server
   * @param {string} tag
   */
  async #askTime(server, tag) {
    const address = new URL(under(server, `/objects/${tag}/now?${crypto.randomUUID()}`)).href, asked = localTime();
    const view = new DataView((await this.#get(address, MOST_READING)).buffer), readAt = performance.now(), read = localTime();
    // The request did not leave until there was a connection, and the page may have been busy when the answer came.
    const [timing] = /** @type {PerformanceResourceTiming[]} */ (performance.getEntriesByName(address));
    const [sent, answered] = timing?.requestStart ? [asked + timing.requestStart - timing.startTime, read - (readAt - timing.responseStart)] : [asked, read];
    const [earliest, latest, newestDue] = [4, 12, 24].map((at) => Number(view.getBigUint64(at)));
    if (earliest > latest || latest >= 2 ** 42) throw new Error("a malformed reading of the time");
    return { server, clock: view.getUint32(0), earliest, latest, sent, answered, newest: view.getUint32(20), newestDue, segment: view.getUint32(32) };
  }

  /**
   * @param {import("./verify.js").Identity} identity
   * @param {number} seq
   */
  #fetch(identity, seq) {
    const begun = this.#fetches.get(seq);
    if (begun) return begun;
    /** @type {Fetch} */
    const f = { pending: null }, folder = under(this.#source, `/objects/${identity.tag}/`);
    // The base is asked for first, and so has the connection that is ready. It is read once the manifest gives its size.
    const opened = Promise.resolve().then(async () => {
      const raw = await this.#get(`${folder}${seq}.manifest`, MOST_MANIFEST);
      const manifest = await openManifest(identity, raw);
      if (manifest.seq !== seq) throw new Error("another segment's manifest");
      return Object.assign(f, { manifest, raw }).manifest;
    });
    const size = opened.then(({ base }) => base.size, () => 0);
    f.pending = Promise.all([opened, this.#get(`${folder}1/${seq}.layer`, size)])
      .then(([manifest, base]) => checkBase(manifest, base).then(() => (f.base = base)))
      .catch((error) => (f.denied = error.cause === 404))
      .then(() => void (f.pending = null));
    this.#fetches.set(seq, f);
    return f;
  }

  /**
   * @param {string} address
   * @param {number | Promise<number>} most bytes to take
   */
  async #get(address, most) {
    if (this.#over) throw new Error("the prelude is over");
    const request = new AbortController();
    this.#requests.push(request);
    const { status, bytes } = await get(address, most, request);
    if (status !== 200) throw new Error(`${address} gave status ${status}`, { cause: status });
    return bytes.slice();
  }
}
