// Plays segments in a <video>, and holds it a fixed way behind the newest.
//
// The mesh hands over each segment when it is due, so there is no buffer to
// manage: only a small cushion against timers, decoders and clocks that drift.

import { Captions } from "./captions.js";
import { TYPES } from "./cmaf.js";
import { setTimeout } from "./timers.js";

// Times are in seconds. The cushion is what is left to play when a segment comes.
const CUSHION = 0.4;
// A cushion that is out by more than TOLERANCE is mended by playing faster or
// slower by NUDGE, which cannot be heard; and by more than LEAP, with a jump.
const TOLERANCE = 0.15, NUDGE = 0.03, LEAP = 1;
// What has been played is kept for between one and two of these.
const HISTORY = 10;
// The first sound is put here, since its pictures may begin a little before it.
const BEGINNING = 1;

// iPhones have only the managed kind.
const Source = globalThis.MediaSource ?? globalThis.ManagedMediaSource;

export const canPlay = () => Object.values(TYPES).every((type) => Source?.isTypeSupported(type));

const next = (target, event) => new Promise((done) => target.addEventListener(event, done, { once: true }));

// Lane feeds one track, of pictures or of sound, to its own decoder.
class Lane {
  #header = [];

  constructor(source, type) {
    this.buffer = source.addSourceBuffer(type);
  }

  async append({ header, fragment }, shift) {
    // A header sets the decoder up afresh, so it is given only for another rendition.
    if (header.length !== this.#header.length || header.some((byte, i) => byte !== this.#header[i])) {
      await this.#update((b) => b.appendBuffer(header));
      this.#header = header;
    }
    if (Math.abs(this.buffer.timestampOffset - shift) > 1e-5) this.buffer.timestampOffset = shift;
    await this.#update((b) => b.appendBuffer(fragment));
  }

  forget(before) {
    return this.#update((b) => b.remove(0, before));
  }

  async #update(change) {
    change(this.buffer);
    await next(this.buffer, "updateend");
  }
}

export class Screen {
  autoplay = true; // whether the first picture starts it playing
  #steps = Promise.resolve();
  #lanes;
  #end; // of the sound so far
  #newestLength = 0;

  constructor(video) {
    this.video = video;
    this.captions = new Captions(video);
    video.disableRemotePlayback = true; // a television cannot fetch this source, and the managed kind demands it
    video.addEventListener("play", () => this.#catchUp(this.#newestLength + CUSHION));
  }

  // A decoder that fails is replaced, at the cost of the segment in hand.
  add(tracks) {
    this.#steps = this.#steps.then(() => this.#add(tracks)).catch((error) => {
      console.warn("restarting the video:", this.video.error?.message ?? error);
      this.#lanes = null;
    });
  }

  // clear drops the picture, once the segments in hand have been added.
  clear() {
    this.#steps = this.#steps.then(() => {
      this.#lanes = null;
      this.video.removeAttribute("src");
      this.video.load();
    });
  }

  // ahead returns how much there is left to play.
  get ahead() {
    const { buffered, currentTime } = this.video;
    return buffered.length ? buffered.end(buffered.length - 1) - currentTime : 0;
  }

  async #add(tracks) {
    const video = this.video, fresh = !this.#lanes;
    if (fresh) await this.#open();
    // The sound carries on from where it was, even after a skip or from a new
    // encoder, and the pictures keep their place beside it.
    const { samples } = tracks.sound, seconds = samples.at(-1).end - samples[0].start, shift = this.#end - samples[0].start;
    this.captions.add(tracks.video, shift).catch((error) => console.warn("no captions:", error));
    const starved = video.readyState < video.HAVE_FUTURE_DATA && this.ahead < CUSHION;
    const spare = this.ahead - CUSHION;
    await Promise.all(Object.entries(this.#lanes).map(([kind, lane]) => lane.append(tracks[kind], shift)));
    this.#end += seconds;
    this.#newestLength = seconds;

    if (starved) {
      // At the start, and after a skip, hold the picture while the cushion fills.
      video.playbackRate = 0;
      setTimeout(() => (video.playbackRate = 1), -spare * 1000);
    } else {
      video.playbackRate = 1 + (Math.abs(spare) > TOLERANCE ? Math.sign(spare) * NUDGE : 0);
    }
    const start = video.buffered.start(0), end = video.currentTime + this.ahead;
    if (fresh) {
      video.currentTime = start;
      if (this.autoplay) this.#start();
    } else if (!video.paused) {
      this.#catchUp(seconds + CUSHION);
    }
    if (end - start > 2 * HISTORY) {
      this.captions.forget(end - HISTORY);
      await Promise.all(Object.values(this.#lanes).map((lane) => lane.forget(end - HISTORY)));
    }
  }

  #catchUp(wanted) {
    if (this.ahead > wanted + LEAP) this.video.currentTime += this.ahead - wanted;
  }

  async #open() {
    const source = new Source(), url = URL.createObjectURL(source);
    this.video.src = url;
    await next(source, "sourceopen");
    URL.revokeObjectURL(url);
    source.duration = Infinity;
    this.#lanes = { video: new Lane(source, TYPES.video), sound: new Lane(source, TYPES.sound) };
    this.#end ??= BEGINNING;
  }

  // Browsers allow sound only once the viewer has touched the page.
  #start() {
    this.video.play().catch((error) => {
      if (error.name !== "NotAllowedError" || this.video.muted) return;
      this.video.muted = true;
      this.#start();
    });
  }
}
