// Holds a <video> to the timetable, so that each picture is shown when it is due or not at all.
//
// Left alone, a <video> carries on from wherever it stopped. So whenever it is out of step it is
// held still, cued to a picture that is not yet due, and let go in time for that.
// It shows that picture meanwhile, so one that has to be cued over a segment early is hidden until it no longer is.
//
// The first start does not wait. The video is let go as soon as it is ready, and plays a little slowly until that head start is used up.

// Times are in seconds. A picture counts as late from 0.1 after it is due, and takes a frame or two to reach
// the screen. So the video aims to be EARLY, and is stopped if it is LATE, or TOO_EARLY for its segments to come in time.
export const LATE = 0.06;
const EARLY = 0.03, TOO_EARLY = 0.2;
// A busy computer loses moments, and each stop costs it far more. So it then keeps earlier by a margin that grows by MARGIN_STEP at each,
// and at each look that was itself LATE, up to MOST_MARGIN or half a segment. Once no moment has been lost for CALM, that wears off at MARGIN_WEAR for each look.
const MARGIN_STEP = 0.1, MOST_MARGIN = 0.5, CALM = 30, MARGIN_WEAR = 1e-4;
// What is out by more than TOLERANCE is mended by playing faster or slower by NUDGE, which cannot be heard.
// A margin that has been lost is regained by playing faster by HURRY, before the next lost moment.
const TOLERANCE = 0.03, NUDGE = 0.03, HURRY = 0.15;
// It is looked at this often, which is all that it can play unwatched when the computer wakes.
const TICK = 0.04;
// The browser rounds times, and just before a segment is the end of another.
const ROUNDING = 0.001;
// A seek takes KEY_SEEK or more to a segment's first picture, and from SEEK to LONGEST_SEEK to any other. It does not end without IN_HAND beyond.
// The time allowed for one is doubled when it was too little, though for a first picture by no more than KEY_STEP, since segments can come only so soon.
const KEY_SEEK = 0.05, KEY_STEP = 0.2, SEEK = 0.15, LONGEST_SEEK = 5, IN_HAND = 0.25;
// The sound takes about START to begin, and longer in wireless headphones. Chromium's currentTime sets off at once, for as long as a buffer of
// sound lasts, and only then waits for it to be heard. So it has begun once the video has MOVED, unless the buffers are huge, and surely once it has SETTLED.
// The pictures do not set off with it, so the video has moved no further than it can have since the cued one was last on the screen.
const START = 0.08, MOVED = 0.2, SETTLED = 0.5;
// Segments are wanted LEAD before they are due, since the decoders work ahead. A slow computer wants them sooner, which leaves less time to
// fetch them. So it asks for over EASY_LEAD only if it could reach no picture otherwise, with SPARE for a segment that is handed over slowly.
const EASY_LEAD = 0.8;
// Beyond that, only LEAD_MARGIN of the margin counts, so that being busy does not bring segments over a second early.
const LEAD = 0.4, SPARE = 0.25, LEAD_MARGIN = 0.3;
// The first segment is wanted about as soon as one of the usual length may be shown.
export const FIRST_LEAD = 0.95;
// The peer hands a segment over no sooner than this part of the delay before it is due.
const MOST_LEAD = 1 / 4;

// mostHeadStart returns how early a segment may run: surely under its own length, and so that the next can still come in time.
/** @param {Placed} segment */
const mostHeadStart = ({ length, doubt = 0, delay = 0 }) => Math.max(Math.min(length - doubt, MOST_LEAD * delay - LEAD), 0);

export class Pace {
  #video; #park; #hide;
  #hidden = false; #seenFrom = Infinity; // where in the video the picture last came into view
  /** @type {"held" | "cued" | "starting" | "running"} */
  #phase = "held";
  /** @type {number | null} */
  #cue = null;
  #cuedToKey = false; #cuedAt = 0; #releasedAt = 0;
  /** @type {number | null} */
  #seekTook = null;
  #still = false; #stillAt = 0; #watching = 0; // whether the cued picture is known to be on the screen yet, and when it last was
  #margin = 0; #behindAt = -Infinity; #lookBy = Infinity;
  /** @type {Placed | undefined} The segment that was last put in the video. */
  #last;
  #headStart = 0; // how early the video runs, or is about to, because its first start did not wait
  #room = 0; // for that margin, by how soon the last segment came
  #idleSince = 0; // from when it has had segments to show, and tried none
  #keyTime = KEY_SEEK; #seekTime = SEEK; #startTime = START; // as found on this computer

  // park sends the video to where there is no picture. hide is told whether to keep the picture from view.
  /**
   * @param {HTMLVideoElement} video
   * @param {() => void} park
   * @param {(hidden: boolean) => void} hide
   */
  constructor(video, park, hide) {
    this.#video = video;
    this.#park = park;
    this.#hide = hide;
  }

  // reset readies it for another broadcast.
  reset() {
    [this.#last, this.#headStart] = [undefined, 0];
  }

  get starting() {
    return this.#phase === "starting";
  }

  get running() {
    return this.#phase === "running";
  }

  // reached reports whether the video has run into a segment, or through it, in view, since it was last let go.
  /** @param {Placed} segment */
  reached({ start, length }) {
    const at = this.#video.currentTime;
    return (this.running || (this.starting && at - (this.#cue ?? 0) > MOVED)) && !this.#hidden && this.#seenFrom < start + length && start < at;
  }

  // lead returns how long before they are due this computer needs segments of that length.
  // Sound that is slow to start may be as slow all the while, on its way to the ear.
  /** @param {number} length */
  lead(length) {
    const running = this.#startTime + IN_HAND, toKey = running + this.#margin + this.#keyTime;
    const toAny = running + Math.min(this.#margin, LEAD_MARGIN) + Math.max(Math.max(this.#keyTime, this.#seekTime) + SPARE - length, 0);
    return Math.max(Math.min(toKey, Math.max(toAny, EASY_LEAD)), LEAD, this.#headStart && this.#headStart + Math.max(running + Math.min(this.#margin, MARGIN_STEP), LEAD));
  }

  // takes reports whether a segment may be put in the video yet. One that follows a skip must wait until the video is done with the last.
  // Only a look could stop that running on into it, and a busy page is late for those.
  /**
   * @param {number} now
   * @param {Placed} next
   */
  takes(now, next) {
    if (!this.#last) return next.due - now <= Math.max(next.length - (next.doubt ?? 0), EASY_LEAD);
    if (!this.#followsSkip(next)) return true;
    const { start, due, length } = this.#last;
    return this.#phase === "held" ? now > due + length - IN_HAND : start + length - this.#video.currentTime < 2 * TICK;
  }

  /** @param {Placed} segment */
  #followsSkip({ due, length }) {
    return this.#last && due - this.#last.due - this.#last.length > length / 2;
  }

  // makeWay parks the video further on, since the next segment is about to be put where it was.
  // So is one that has run up to a skip, and would show that segment as soon as it had it.
  /**
   * @param {number} now
   * @param {Placed} next
   */
  makeWay(now, next) {
    this.#room = Math.max(next.due - now - IN_HAND, 0);
    if (this.#followsSkip(next)) {
      this.hold();
      [this.#cue, this.#headStart] = [null, 0];
    }
    if (!this.#last) this.#headStart = Math.min(Math.max(next.due - now - this.#startTime, SEEK), mostHeadStart(next));
    this.#last = next;
    if (this.#cue === null && !this.#video.paused) this.#park();
  }

  // After a skip, the next picture in the video is not the next that is due.
  /**
   * @param {number} now
   * @param {Placed} segment
   * @param {number} mostEarly
   */
  #mustStopFor(now, { start, due }, mostEarly) {
    const ahead = start - this.#video.currentTime;
    return this.#video.playbackRate && !this.#hidden && ahead < 2 * TICK && due - now - ahead > mostEarly;
  }

  hold() {
    if (this.running || this.starting) this.#headStart = 0;
    this.#phase = "held";
    this.#video.playbackRate = 0;
  }

  // steer takes the segments that are in the video, each with its start and length there and the time when it is due.
  // It returns how soon to call it again.
  /**
   * @param {number} now
   * @param {Placed[]} segments
   */
  steer(now, segments) {
    const video = this.#video, at = video.currentTime, current = segments.findLast((s) => s.start <= at);
    const late = current ? now - current.due - (at - current.start) : 0, last = segments[segments.length - 1];
    const mostEarly = Math.max(...segments.map((s) => s.length));
    const atSkip = segments.some((s) => s.start > at && this.#mustStopFor(now, s, mostEarly));
    if (now > this.#lookBy && segments.length) this.#keepEarlier(last);
    this.#lookBy = segments.length ? now + TICK + LATE : Infinity;
    if (this.#phase !== "held" || video.paused || !segments.length) this.#idleSince = now;
    if (video.paused || !current || atSkip) this.hold();
    else if (this.#phase === "cued") this.#release(now, late + this.#startTime);
    else if (this.starting) this.#awaitStart(now, at - (this.#cue ?? 0), late, current.frame);
    if (this.running && late < -mostEarly) this.hold();
    if (this.running) this.#nudge(now, late, last);
    if (this.#phase === "held" && !video.paused) this.#seek(now, segments, mostEarly);
    // Even a video that is held shows what it was seeking, or decoding, however late that is ready.
    if (this.#phase === "held" && !video.paused && this.#cue !== null) {
      this.#cue = null;
      this.#park();
    }
    this.#veil(now, segments, mostEarly);
    const nearlyLate = this.running && late + TICK > LATE;
    return this.#phase === "cued" || this.starting || nearlyLate ? TICK / 4 : TICK;
  }

  // Until a seek ends the video has an older picture, which must not come back into view.
  /**
   * @param {number} now
   * @param {Placed[]} segments
   * @param {number} mostEarly
   */
  #veil(now, segments, mostEarly) {
    const at = this.#video.currentTime, s = segments.findLast((s) => s.start - ROUNDING <= at && at < s.start + s.length);
    if (this.#hidden) this.#seenFrom = at;
    if (!s) return;
    const late = now - s.due - (at - s.start);
    if (late < -mostEarly) this.#setHidden(true);
    else if (late <= LATE && !this.#video.seeking) this.#setHidden(false);
  }

  /** @param {boolean} hidden */
  #setHidden(hidden) {
    if (hidden !== this.#hidden) this.#hide((this.#hidden = hidden));
  }

  /**
   * @param {number} now
   * @param {Placed[]} segments
   * @param {number} mostEarly
   */
  #seek(now, segments, mostEarly) {
    const last = segments.at(-1);
    if (!last) return;
    // Only trying corrects these, so those from a bad spell must not rule out every try.
    if (now - this.#idleSince > 2 * last.length) [this.#keyTime, this.#seekTime, this.#startTime] = [KEY_SEEK, SEEK, START];
    const coming = segments.find((s) => s.due - now >= this.#keyTime + this.#startTime);
    const soonest = now + Math.max(this.#keyTime, this.#seekTime) + this.#startTime - last.due;
    const spare = last.length - IN_HAND - soonest;
    if (!coming && spare < 0) return;
    // The margin is there to save pictures, so it may give up only half of those that could be reached.
    const into = coming ? 0 : soonest + Math.min(this.#margin, spare / 2);
    if ((coming ?? last).due + into + ROUNDING - now > mostEarly) {
      // Where a segment's time is enough to seek and to start in, it need only wait.
      if (coming && this.#keyTime + this.#startTime + TICK < mostEarly) return;
      // A seek could end before the page is next drawn, so the picture is hidden a look ahead.
      if (!this.#hidden) return this.#setHidden(true);
    }
    this.#video.currentTime = this.#seenFrom = this.#cue = (coming ?? last).start + into + ROUNDING;
    [this.#phase, this.#cuedToKey, this.#cuedAt, this.#seekTook] = ["cued", !!coming, now, null];
    this.#watchCue(this.#cue);
  }

  // A browser tells of no picture in a page that is out of sight.
  /** @param {number} cue */
  #watchCue(cue) {
    const video = this.#video;
    /** @type {VideoFrameRequestCallback} */
    const presented = (_, { mediaTime }) => {
      if ((this.#still = mediaTime <= cue + ROUNDING)) this.#watching = video.requestVideoFrameCallback(presented);
    };
    this.#still = false;
    video.cancelVideoFrameCallback?.(this.#watching);
    this.#watching = video.requestVideoFrameCallback?.(presented);
  }

  // late is how late it would be, if it were let go now.
  /**
   * @param {number} now
   * @param {number} late
   */
  #release(now, late) {
    const video = this.#video, ready = !video.seeking && video.readyState >= video.HAVE_CURRENT_DATA;
    const took = ready ? (this.#seekTook ??= now - this.#cuedAt) : 0;
    if (late > LATE) {
      if (!ready && this.#cuedToKey) this.#keyTime += Math.min(this.#keyTime, KEY_STEP);
      else if (!ready) this.#seekTime = Math.min(2 * this.#seekTime, LONGEST_SEEK);
      this.hold();
    } else if (ready && late >= -Math.max(this.#aim, this.#headStart - this.#startTime)) {
      // A slow computer's seek can outlast its allowance and be in time by luck. The next would fail, and ask for more lead than it needs.
      if (this.#cuedToKey && this.#keyTime > KEY_STEP) this.#keyTime = Math.max(this.#keyTime, Math.min(took, this.#keyTime + KEY_STEP));
      /** @type {(time: number, least: number) => number} */
      const eased = (time, least) => Math.max(time / 2, Math.min(time, took), least);
      [this.#keyTime, this.#seekTime] = [eased(this.#keyTime, KEY_SEEK), eased(this.#seekTime, SEEK)];
      [this.#phase, this.#releasedAt, video.playbackRate] = ["starting", now, 1];
    }
  }

  /**
   * @param {number} now
   * @param {number} moved
   * @param {number} late
   * @param {number} frame
   */
  #awaitStart(now, moved, late, frame) {
    if (this.#still) this.#stillAt = now;
    const unearned = Math.max(moved - frame - (now - Math.max(this.#stillAt, this.#releasedAt)), 0);
    [moved, late] = [moved - unearned, late + unearned];
    // A start is given up as soon as it is seen to be late. How much longer it needed is then unknown,
    // so the next is allowed twice as long, unless that could make it too early.
    const waited = now - this.#releasedAt, most = this.#startTime + Math.min(this.#startTime + LATE + EARLY, TOO_EARLY);
    if (moved > SETTLED) [this.#phase, this.#startTime] = ["running", Math.min(Math.max(waited - moved, 0), most)];
    else if (late > LATE) {
      this.#startTime = most;
      this.hold();
    }
  }

  // The peer may give less lead than it is asked for, and a video that kept its whole margin would then run dry.
  get #aim() {
    return EARLY + Math.min(this.#margin, this.#room);
  }

  /** @param {Placed} segment */
  #keepEarlier({ length }) {
    this.#margin = Math.min(this.#margin + MARGIN_STEP, MOST_MARGIN, length / 2);
  }

  /**
   * @param {number} now
   * @param {number} late
   * @param {Placed} last
   */
  #nudge(now, late, last) {
    const out = late + this.#aim, video = this.#video, dry = now > last.due + last.length - IN_HAND;
    if (late > LATE && !dry) this.#keepEarlier(last);
    // It may grow as well, when a better reading of the time shows that all is due later.
    if (this.#headStart) this.#headStart = out < 0 ? Math.min(-late, mostHeadStart(last)) : 0;
    if (late > LATE || late + Math.max(EARLY + this.#margin, this.#headStart) < -TOO_EARLY) return this.hold();
    if (now - this.#behindAt > CALM) this.#margin = Math.max(this.#margin - MARGIN_WEAR, 0);
    if (out > MARGIN_STEP) [video.playbackRate, this.#behindAt] = [1 + HURRY, now];
    else if (Math.abs(out) > TOLERANCE) video.playbackRate = 1 + Math.sign(out) * NUDGE;
    else if (out * (video.playbackRate - 1) < 0) video.playbackRate = 1;
  }
}
