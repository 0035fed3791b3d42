// One Media Source of a <video>, with its decoders. Once it has failed it is of no more use.

import { TYPES } from "./cmaf.js";

// iPhones have only the managed kind.
const MediaSource = globalThis.MediaSource ?? globalThis.ManagedMediaSource;

export const canPlay = () => Object.values(TYPES).every((type) => MediaSource?.isTypeSupported(type));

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
      this.#header = header.slice();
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

// A video is parked so many seconds beyond what it has, or is being given.
const PARKING = 0.1;

export class Source {
  #source;
  lanes; // once it is open

  // A tab that has never been in front opens no media until it is, so that may take any time.
  async open(video) {
    const source = (this.#source = new MediaSource()), url = URL.createObjectURL(source);
    video.src = url;
    await next(source, "sourceopen");
    URL.revokeObjectURL(url);
    source.duration = Infinity;
    this.lanes = { video: new Lane(source, TYPES.video), sound: new Lane(source, TYPES.sound) };
  }

  append(tracks, shift) {
    return Promise.all(Object.entries(this.lanes).map(([kind, lane]) => lane.append(tracks[kind], shift)));
  }

  // park has the video seek a picture that has not come, so that it shows no other. It can seek only where it is told that it may.
  park(video, end) {
    if (this.#source?.readyState !== "open" || !video.buffered.length) return;
    const beyond = end + PARKING;
    this.#source.setLiveSeekableRange(video.buffered.start(0), beyond);
    video.currentTime = beyond;
    this.#source.clearLiveSeekableRange();
  }

  // A decoder cannot do without a key picture, so this drops all up to the next one too.
  forget(before) {
    return Promise.all(Object.values(this.lanes).map((lane) => lane.forget(before)));
  }
}
