// Plays a <video> from a position in the past. There is no timetable here: it keeps a few seconds in hand, and waits if those run out.

import { baseOf, choose } from "./cmaf.js";
import { Source } from "./source.js";
import { now, sleep } from "./timers.js";

// Times are in seconds. So much is fetched AHEAD of the picture, and between one and two of HISTORY are kept behind it.
const AHEAD = 6, HISTORY = 10;
// The first sound is put here, since its pictures may begin a little before it.
const BEGINNING = 2;
// A video stops up to so long before the end of what it has.
const DRY = 0.3;
// It is looked at every TICK, and what could not be had is asked for again after RETRY. A wait of over PATIENCE is explained.
const TICK = 0.2, RETRY = 0.7, PATIENCE = 3;
// The end of a hole is sought one segment at a time, and by one more for each LONG_HOLE tries.
const LONG_HOLE = 8;
// A decoder may have taken the sound up to so many seconds ahead. A commentary is waited for until so much is left, or for at least half as long.
const SOUND_LEAD = 0.8;

/**
 * @typedef {object} Listener
 * @property {(segment: Replayed) => void} shown A segment has come on the screen.
 * @property {() => void} changed It has stalled, or no longer has.
 * @property {(lost: number) => void} ended It has caught up with the live picture, leaving out the last so many seconds.
 * @property {import("./commentary.js").Commentary} commentary
 * @property {(position: number) => void} failed The decoder has, and this is where to go on.
 */

export class Replay {
  stalled = false;
  #video; #past; #captions; #listener;
  #source = new Source();
  #stopped = new AbortController();
  /** @type {(Replayed & { shown?: boolean, shift: number, asked: string })[]} Those in the video, and the sound that was wanted for each. */
  #placed = [];
  #end = BEGINNING; // of the sound so far
  #from;
  /** @type {Pick<Handed, "seq" | "vacant">} The last that was taken. */
  #last;
  /** @type {Set<number>} Those after it that no server has whole. */
  #absent = new Set();
  #lost = 0; // seconds, since the last that was placed
  #upper = false; // an upper layer has gone to the decoder
  #begun = false; // the video has been set to where it begins
  #ahead = false; // the next is not yet due
  #fed = now(); // when the video last had something to show

  /**
   * @param {HTMLVideoElement} video
   * @param {import("./past.js").Past} past
   * @param {import("./captions.js").Captions} captions
   * @param {number} from a position
   * @param {Listener} listener
   */
  constructor(video, past, captions, from, listener) {
    this.#video = video;
    this.#past = past;
    this.#captions = captions;
    this.#listener = listener;
    this.#from = from;
    this.#last = { seq: past.keyOf(Math.floor(from)) - 1 };
    const { signal } = this.#stopped, fail = () => signal.aborted || this.#fail();
    video.addEventListener("error", fail, { signal });
    this.#fetch(signal).catch(fail);
    this.#watch(signal);
  }

  get position() {
    const s = this.#current;
    return s ? s.seq + Math.min((this.#video.currentTime - s.start) / this.#past.length, 1) : this.#from;
  }

  get seq() {
    return this.#current?.seq ?? Math.floor(this.#from);
  }

  stop() {
    this.#stopped.abort();
  }

  // A decoder that has had more than the base tries the same pictures again with only that.
  #fail() {
    if (this.#upper) this.#past.refuseUpperLayers();
    this.#listener.failed(this.#upper ? this.position : Math.max(this.#last.seq, Math.floor(this.#from)) + 1);
  }

  get #current() {
    return this.#placed.findLast((s) => s.start <= this.#video.currentTime);
  }

  get #inHand() {
    return this.#placed.length ? this.#end - this.#video.currentTime : 0;
  }

  /** @param {AbortSignal} signal */
  async #fetch(signal) {
    await this.#source.open(this.#video, () => {
      if (!signal.aborted && this.#inHand > DRY && !this.#source.holds(this.#video.currentTime, this.#end)) this.#listener.failed(this.position);
    });
    while (!signal.aborted) {
      await this.#redub(signal);
      const found = this.#inHand > AHEAD ? "enough" : await this.#following(signal);
      if (signal.aborted) return;
      this.#ahead = found === "ahead";
      if (typeof found === "object") await this.#append(found, signal);
      else await sleep(1000 * (found ? TICK : RETRY));
    }
  }

  /**
   * redub changes the sound of what is yet to be shown, if the viewer has chosen another.
   * @param {AbortSignal} signal
   */
  async #redub(signal) {
    const { commentary } = this.#listener;
    for (const s of this.#placed) {
      if (s.asked === commentary.wanted || s.start < this.#video.currentTime + SOUND_LEAD || this.#inHand < 2 * SOUND_LEAD) continue;
      s.asked = commentary.wanted;
      const dubbed = await commentary.dub({ ...s, top: s.base }, SOUND_LEAD), tracks = choose(dubbed);
      if (signal.aborted) return;
      if (tracks) await this.#source.lanes?.[1].append(tracks.sound, s.shift);
      s.voice = dubbed.voice;
    }
  }

  /**
   * following takes the next segment that any server has. It resolves to "ahead" if there is none yet, or undefined if that cannot be told now.
   * @param {AbortSignal} signal
   */
  async #following(signal) {
    const first = await this.#past.from(this.#last.seq + 1);
    if (first === undefined) return;
    const find = (/** @type {number} */ seq) => (this.#absent.has(seq) ? null : this.#past.find(seq, this.#inHand, signal, this.#source.last));
    let seq = first, best;
    for (let misses = 1; !(best = await find(seq)); seq += Math.ceil(misses++ / LONG_HOLE)) {
      if (best === undefined) return;
      if (best === null) this.#absent.add(seq);
      else await sleep(1000 * RETRY);
    }
    // It goes back over whatever it has stepped across. A wrong copy is given up only once its server has shown that it can give a right one.
    for (let n = seq - 1; n >= first && (best === "ahead" || this.#between(best)); n--) {
      const found = await find(n);
      if (found === undefined || (found === false && best === "ahead")) return;
      if (found) [best, seq] = [found, n];
      else if (this.#placed.length) this.#absent.add(n);
      else break; // the viewer has moved into a hole
    }
    const taken = best === "ahead" ? { seq, vacant: this.#last.vacant } : best;
    this.#lost += this.#between(taken) * this.#past.length;
    this.#last = { seq: best === "ahead" ? seq - 1 : seq, vacant: taken.vacant };
    this.#absent.clear();
    return best;
  }

  /**
   * between returns how many segments were broadcast between the last that was taken and another, by what the origin signed.
   * @param {Pick<Handed, "seq" | "vacant">} segment
   */
  #between({ seq, vacant = NaN }) {
    return Math.max(seq - this.#last.seq - 1 - (vacant - (this.#last.vacant ?? NaN) || 0), 0);
  }

  /**
   * @param {import("./recent.js").Older} segment
   * @param {AbortSignal} signal
   */
  async #append(segment, signal) {
    const { commentary } = this.#listener, asked = commentary.wanted;
    segment = await commentary.dub(segment, Math.max(this.#inHand - SOUND_LEAD, this.#begun ? SOUND_LEAD / 2 : SOUND_LEAD));
    if (signal.aborted) return;
    const whole = this.#source.takes(segment) && choose(segment);
    if (!whole) segment = baseOf(segment);
    const video = this.#video, { seq, layers, base, voice } = segment, tracks = whole || choose(segment);
    if (!tracks) return;
    this.#upper ||= layers > 1;
    // The sound carries on from where it was, even after a hole, and the pictures keep their place beside it.
    const { samples } = tracks.sound, start = this.#end, shift = start - samples[0].start;
    this.#captions.add(tracks.video, shift, tracks.subtitles).catch((error) => console.warn("no captions:", error));
    await this.#source.append(segment, tracks, shift);
    if (signal.aborted) return;
    this.#end = samples[samples.length - 1].end + shift;
    if (seq < Math.floor(this.#from)) return; // it is only for the decoder
    this.#placed.push({ seq, layers, base, voice, asked, start, shift, lost: this.#lost });
    this.#lost = 0;
    if (!this.#begun) video.currentTime = Math.max(start + Math.max(this.#from - seq, 0) * this.#past.length, video.buffered.start(0));
    this.#begun = true;
    const before = video.currentTime - Math.max(HISTORY, 2 * this.#past.length);
    if (before - this.#placed[0].start > HISTORY) {
      this.#placed = this.#placed.filter((s) => s.start >= before);
      this.#captions.forget(before);
      await this.#source.forget(before);
    }
  }

  /** @param {AbortSignal} signal */
  async #watch(signal) {
    const video = this.#video;
    while ((await sleep(1000 * TICK), !signal.aborted)) {
      const dry = this.#inHand < DRY && !video.paused;
      if (dry && this.#ahead) return this.#listener.ended(this.#lost);
      if (!dry) this.#fed = now();
      if (this.stalled !== (this.stalled = now() - this.#fed > PATIENCE)) this.#listener.changed();
      for (const s of this.#placed) {
        if (s.shown || s.start > video.currentTime || video.paused || video.seeking || signal.aborted) continue;
        s.shown = true;
        this.#listener.shown(s);
      }
    }
  }
}
