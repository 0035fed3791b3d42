// Holds a <video> to the timetable, so that each picture is shown when it is due or not at all.
//
// Left alone, a <video> carries on from wherever it stopped. So whenever it is out of step it is
// held still, cued to a picture that is not yet due, and let go in time for that.

// Times are in seconds. A picture counts as late from 0.1 after it is due, and takes a frame or two to reach
// the screen. So the video aims to be EARLY, and is stopped if it is LATE, or TOO_EARLY for its segments to come in time.
export const LATE = 0.06;
const EARLY = 0.03, TOO_EARLY = 0.2;
// What is out by more than TOLERANCE is mended by playing faster or slower by NUDGE, which cannot be heard.
const TOLERANCE = 0.03, NUDGE = 0.03;
// It is looked at this often, which is all that it can play unwatched when the computer wakes.
const TICK = 0.04;
// A seek takes KEY_SEEK or more to a segment's first picture, and from SEEK to LONGEST_SEEK to any other. It does not end without IN_HAND beyond.
const KEY_SEEK = 0.05, SEEK = 0.15, LONGEST_SEEK = 5, IN_HAND = 0.25;
// The sound takes about START to begin, and longer in wireless headphones. It has once the video has MOVED.
// A start is given up once it is OVERDUE, and so the time allowed for one grows by no more than that at each try.
const START = 0.08, OVERDUE = 0.35, MOVED = 0.02;

export class Pace {
  #video;
  #phase = "held"; // then cued, starting and running
  #cue; #cuedToKey; #releasedAt;
  #idleSince = 0; // from when it has had segments to show, and tried none
  #keyTime = KEY_SEEK; #seekTime = SEEK; #startTime = START; // as found on this computer

  constructor(video) {
    this.#video = video;
  }

  get running() {
    return this.#phase === "running";
  }

  hold() {
    this.#phase = "held";
    this.#video.playbackRate = 0;
  }

  // steer takes the segments that are in the video, each with its start and length there and the time when it is due.
  // It returns how soon to call it again.
  steer(now, segments) {
    const video = this.#video, at = video.currentTime, current = segments.findLast((s) => s.start <= at);
    const late = current && now - current.due - (at - current.start);
    if (this.#phase !== "held" || video.paused || !segments.length) this.#idleSince = now;
    if (video.paused || !current) this.hold();
    else if (this.#phase === "cued") return this.#release(now, late + this.#startTime);
    else if (this.#phase === "starting") this.#awaitStart(now, at - this.#cue, late);
    if (this.running) this.#nudge(late);
    if (this.#phase === "held" && !video.paused) this.#seek(now, segments);
    return TICK;
  }

  #seek(now, segments) {
    const last = segments.at(-1);
    if (!last) return;
    // Only trying corrects these, so those from a bad spell must not rule out every try.
    if (now - this.#idleSince > 2 * last.length) [this.#keyTime, this.#seekTime, this.#startTime] = [KEY_SEEK, SEEK, START];
    const coming = segments.find((s) => s.due - now >= this.#keyTime + this.#startTime);
    const into = coming ? 0 : now + Math.max(this.#keyTime, this.#seekTime) + this.#startTime - last.due;
    if (!coming && into > last.length - IN_HAND) return;
    // The browser rounds times, and just before a segment is the end of another.
    this.#video.currentTime = this.#cue = (coming ?? last).start + into + 0.001;
    [this.#phase, this.#cuedToKey] = ["cued", !!coming];
  }

  // late is how late it would be, if it were let go now.
  #release(now, late) {
    const video = this.#video, ready = !video.seeking && video.readyState >= video.HAVE_CURRENT_DATA;
    if (late > LATE) {
      if (!ready && this.#cuedToKey) this.#keyTime *= 2;
      else if (!ready) this.#seekTime = Math.min(2 * this.#seekTime, LONGEST_SEEK);
      this.hold();
    } else if (late < -EARLY) {
      return Math.min(-EARLY - late, TICK);
    } else if (ready) {
      [this.#keyTime, this.#seekTime] = [Math.max(this.#keyTime / 2, KEY_SEEK), Math.max(this.#seekTime / 2, SEEK)];
      [this.#phase, this.#releasedAt, video.playbackRate] = ["starting", now, 1];
    }
    return TICK / 4;
  }

  #awaitStart(now, moved, late) {
    if (moved <= MOVED && late <= OVERDUE) return;
    this.#startTime = Math.min(Math.max(now - this.#releasedAt - moved, 0), this.#startTime + OVERDUE);
    if (moved > MOVED) this.#phase = "running";
    else this.hold();
  }

  #nudge(late) {
    if (late > LATE || late < -TOO_EARLY) return this.hold();
    const out = late + EARLY, video = this.#video;
    if (Math.abs(out) > TOLERANCE) video.playbackRate = 1 + Math.sign(out) * NUDGE;
    else if (out * (video.playbackRate - 1) < 0) video.playbackRate = 1;
  }
}
