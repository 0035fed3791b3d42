// The viewer's choice of sound, as an AudioTrackList and as a menu. The peer fetches and checks the track, and the main sound stands in for any of it that is late.

import { ask } from "./past.js";
import { recall, remember } from "./storage.js";
import { now } from "./timers.js";
import { offer, onChoice } from "./view.js";

const KEY = "layermesh.sound";
// A track that has only just been chosen has so many seconds in which to come, before the viewer is told that it has not.
const GRACE = 2;

/** @typedef {import("./layermesh-player.js").AudioTrack} AudioTrack */

// Few browsers have the standard's own, and none lets a page make one.
class AudioTrackList extends EventTarget {
  length = 0;
  /** @returns {Iterator<AudioTrack>} */
  [Symbol.iterator]() { return Array.prototype.values.call(this); }
  /** @param {string} id */
  getTrackById(id) { return [...this].find((track) => track.id === id) ?? null; }
}

export class Commentary {
  tracks = new AudioTrackList();
  choice = recall(KEY); // a track's name, or "" for the main sound
  #ui; #peer; #lacks;
  #since = 0; // when the choice was made, or could first be met
  #lacking = false;

  /**
   * @param {UI} ui
   * @param {() => Peer | null} peer
   * @param {(label: string, lacking: boolean) => void} lacks is told of each segment that goes without the chosen track, and when that is over
   */
  constructor(ui, peer, lacks) {
    this.#ui = ui;
    this.#peer = peer;
    this.#lacks = lacks;
    onChoice(ui, ui.sound, (index) => this.#choose([...this.tracks][index]));
  }

  /** The name of the commentary that is to be heard, or "". */
  get wanted() {
    return [...this.tracks].slice(1).some(({ label }) => label === this.choice) ? this.choice : "";
  }

  /**
   * review takes the tracks that the broadcast has now.
   * @param {Pick<AudioTrack, "label" | "language">[]} offered
   */
  review(offered) {
    const { tracks } = this, before = [...tracks], enabled = (/** @type {AudioTrack} */ track) => track.label === (this.wanted || [...tracks][0]?.label);
    const choose = (/** @type {AudioTrack} */ track, /** @type {boolean} */ on) => (on ? this.#choose(track) : enabled(track) && this.#choose([...tracks][0]));
    /** @type {AudioTrack[]} */
    const all = offered.map(({ label, language }, i) => (before[i]?.label === label && before[i].language === language ? before[i] : {
      id: `${i}`, kind: i ? "alternative" : "main", label, language,
      get enabled() { return enabled(this); },
      set enabled(on) { choose(this, on); },
    }));
    if (all.length === before.length && all.every((track, i) => track === before[i])) return;
    Array.prototype.splice.call(tracks, 0, Infinity, ...all);
    this.#changed();
    for (const [type, from, to] of /** @type {const} */ ([["removetrack", before, all], ["addtrack", all, before]])) {
      for (const track of from) if (!to.includes(track)) tracks.dispatchEvent(Object.assign(new Event(type), { track }));
    }
  }

  /**
   * heard takes a segment that is being shown.
   * @param {Pick<Layers, "voice">} segment
   */
  heard({ voice }) {
    const { wanted } = this, lacking = Boolean(wanted) && voice !== wanted && (this.#lacking || now() > this.#since + GRACE);
    if (lacking || this.#lacking) this.#lacks(wanted, (this.#lacking = lacking));
  }

  /**
   * dub resolves to an older segment with the track that is wanted, or with the main sound if that cannot be had within so many seconds.
   * @template {Pick<Layers, "seq" | "sound" | "voice">} T
   * @param {T} segment
   * @param {number} within
   * @returns {Promise<T>}
   */
  async dub(segment, within) {
    const { wanted } = this, peer = this.#peer();
    if ((segment.voice ?? "") === wanted) return segment;
    /** @type {Bytes | null | false | undefined} */
    let sound;
    if (wanted && peer) sound = await ask((done) => peer.recall.sound(done, segment.seq, wanted), AbortSignal.timeout(Math.ceil(1000 * within)));
    return { ...segment, sound: sound || undefined, voice: sound ? wanted : "" };
  }

  /** @param {AudioTrack | undefined} track */
  #choose(track) {
    if (!track || track.enabled || ![...this.tracks].includes(track)) return;
    remember(KEY, (this.choice = track.kind === "main" ? "" : track.label));
    this.#peer()?.setSound(this.choice);
    this.#changed();
    this.tracks.dispatchEvent(new Event("change"));
  }

  #changed() {
    const all = [...this.tracks];
    this.#since = now();
    offer(this.#ui.sound, all, all.findIndex((track) => track.enabled));
    if (this.#lacking) this.#lacks(this.wanted, (this.#lacking = false));
  }
}
