// One Media Source of a <video>, with its decoders. Once it has failed it is of no more use.

import { TYPES } from "./cmaf.js";

// iPhones have only the managed kind.
const MediaSource = globalThis.MediaSource ?? globalThis.ManagedMediaSource;

export const hasMediaSource = Boolean(MediaSource);
export const canPlay = () => Object.values(TYPES).every((type) => MediaSource?.isTypeSupported(type));

/** @type {(target: EventTarget, event: string) => Promise<Event>} */
const next = (target, event) => new Promise((done) => target.addEventListener(event, done, { once: true }));

// Lane feeds one track, of pictures or of sound, to its own decoder.
class Lane {
  #header = new Uint8Array();

  /**
   * @param {MediaSource} source
   * @param {string} type
   */
  constructor(source, type) {
    this.buffer = source.addSourceBuffer(type);
  }

  /**
   * @param {Track} track
   * @param {number} shift
   */
  async append({ header, fragment }, shift, continues = false) {
    // A header sets the decoder up afresh, so it is given only for another rendition, and only before a key frame.
    if (!continues && (header.length !== this.#header.length || header.some((byte, i) => byte !== this.#header[i]))) {
      await this.#update((b) => b.appendBuffer(header));
      this.#header = header.slice();
    }
    if (Math.abs(this.buffer.timestampOffset - shift) > 1e-5) this.buffer.timestampOffset = shift;
    await this.#update((b) => b.appendBuffer(fragment));
  }

  /** @param {number} before */
  forget(before) {
    return this.#update((b) => b.remove(0, before));
  }

  /** @param {(buffer: SourceBuffer) => void} change */
  async #update(change) {
    change(this.buffer);
    await next(this.buffer, "updateend");
  }
}

// A video is parked so many seconds beyond what it has, or is being given.
const PARKING = 0.1;
// A segment's sound and pictures begin and end within so many seconds of each other.
const RAGGED = 0.1;

export class Source {
  /** @type {MediaSource | undefined} */
  #source;
  /** @type {Lane[] | undefined} For pictures and for sound, once it is open. */
  lanes;
  /** @type {Pick<Layers, "seq" | "rendition"> | undefined} The segment that its decoder was last given. */
  last;

  // A tab that has never been in front opens no media until it is, so that may take any time.
  /**
   * @param {HTMLVideoElement} video
   * @param {() => void} thinned is called when it may have lost video, which the managed kind may drop at any time
   */
  async open(video, thinned) {
    const source = (this.#source = new MediaSource()), url = URL.createObjectURL(source);
    video.src = url;
    await next(source, "sourceopen");
    URL.revokeObjectURL(url);
    source.duration = Infinity;
    this.lanes = [new Lane(source, TYPES.video), new Lane(source, TYPES.sound)];
    for (const { buffer } of this.lanes) buffer.addEventListener("bufferedchange", thinned);
  }

  /**
   * holds reports whether it has both pictures and sound for all of a span.
   * @param {number} from
   * @param {number} to
   */
  holds(from, to) {
    return this.lanes?.every(({ buffer: { buffered } }) =>
      Array.from({ length: buffered.length }).some((_, i) => buffered.start(i) <= from + RAGGED && to - RAGGED <= buffered.end(i)));
  }

  /**
   * takes reports whether a segment's pictures can be decoded next. The peer has seen to that, unless one that it handed over never came here.
   * @param {Layers} segment
   */
  takes({ seq, rendition, continues }) {
    return !continues || (this.last?.seq === seq - 1 && this.last.rendition === rendition);
  }

  /**
   * @param {Layers} segment
   * @param {Tracks} tracks
   * @param {number} shift
   */
  append({ seq, rendition, continues }, { video, sound }, shift) {
    this.last = { seq, rendition };
    return Promise.all([this.lanes?.[0].append(video, shift, continues), this.lanes?.[1].append(sound, shift)]);
  }

  // park has the video seek a picture that has not come, so that it shows no other. It can seek only where it is told that it may.
  /**
   * @param {HTMLVideoElement} video
   * @param {number} end
   */
  park(video, end) {
    if (this.#source?.readyState !== "open" || !video.buffered.length) return;
    const beyond = end + PARKING;
    this.#source.setLiveSeekableRange(video.buffered.start(0), beyond);
    video.currentTime = beyond;
    this.#source.clearLiveSeekableRange();
  }

  // A decoder cannot do without a key picture, so this drops all up to the next one too.
  /** @param {number} before */
  forget(before) {
    return Promise.all(this.lanes?.map((lane) => lane.forget(before)) ?? []);
  }
}
