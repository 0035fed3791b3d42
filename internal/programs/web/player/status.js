// What the viewer is told, from what the peer says and what has been played.

// For each state, and each reason that its state's words would misdescribe: its label, and then any heading and words that cover the picture.
const WORDS = {
  idle: ["Not started", "Live broadcast"],
  joining: ["Joining", "Joining the broadcast", "Finding other viewers to receive it from."],
  queued: ["Queued", "You are in the queue", "The broadcast is not reaching you just now. It will start by itself; viewers who share get in sooner."],
  no_signal: ["No signal", "The broadcast is not coming through"],
  clock_unsure: ["Queued", "Finding out the broadcast's time"],
  base_only: ["Basic quality"],
  playing: ["Live"],
  waiting: ["Reconnecting", "The picture is not getting through", "Looking for other viewers to receive it from."],
  undecodable: ["No picture", "This browser cannot decode the picture", "It will carry on by itself if the picture changes. Another browser may do better."],
  late: ["No picture", "This device is not keeping up", "The picture arrives, but cannot be shown in time. Closing other tabs or programs may help."],
  off_air: ["Off air", "The broadcast is off air", "Leave this page open, and it will carry on by itself when the picture returns."],
  no_ticket: ["No ticket", "You need a ticket to watch"],
  low_limit: ["Stopped", "The upload limit is too low", "Even asking for the picture would send more. Choose a higher limit, or not to share, and it will start again."],
  bad_link: ["Stopped", "This link is not complete", "Ask the broadcaster for it again, and copy all of it."],
  unsupported: ["Stopped", "This browser cannot play the broadcast", "It needs WebRTC and H.264 video. Try a recent Chrome, Edge, Firefox or Safari."],
  no_video: ["No video", "This broadcast has no picture", "It carries test data, which this page is receiving."],
  failed: ["Stopped", "The player has stopped", "Reload the page to try again."],
};

// So many skips in a row are more than a hiccup, and get an explanation.
const SKIPS_EXPLAINED = 3;
// So many seconds without a connection are more than a slow start.
const DIAGNOSIS_EXPLAINED = 5;

export class Status {
  #state; #reason = ""; #explanation = "";
  #skips = 0; #fault = ""; // of the latest segments, and why the screen showed less than came
  #diagnosis = ""; #unconnected = 0; // why there is no connection, and for how many seconds
  #ticket = {};

  constructor(state) {
    this.#state = state;
  }

  peerSays(state, reason = "", explanation = "") {
    [this.#state, this.#reason, this.#explanation] = [state, reason, explanation];
  }

  segment({ layers, reason }) {
    this.#skips = layers || reason === "unwatched" || reason === "no_video" ? 0 : this.#skips + 1;
    if (layers || reason || this.#skips >= SKIPS_EXPLAINED) this.#fault = reason;
  }

  everySecond({ diagnosis, ticket }) {
    this.#ticket = ticket;
    [this.#diagnosis, this.#unconnected] = [diagnosis, diagnosis ? this.#unconnected + 1 : 0];
  }

  // A heading means that there is no picture to show. A warning goes over whatever is shown.
  describe() {
    const { state: ticket, message = "" } = this.#ticket, [label, heading] = WORDS.no_ticket;
    if (ticket === "lacking") return { state: "no_ticket", reason: "", label, heading, words: message, warning: "" };
    return { ...this.#describeStream(), warning: message };
  }

  #describeStream() {
    let state = this.#state;
    if (state === "playing" || state === "base_only") {
      if (this.#skips >= SKIPS_EXPLAINED) state = "waiting";
      else if (this.#fault === "no_video") state = "no_video";
      else if (this.#fault === "undecodable") state = "base_only";
    }
    const explained = state === this.#state && this.#explanation;
    const own = state !== this.#state && state !== "no_video" && this.#fault, reason = own || this.#reason;
    const [label, heading = "", usual = ""] = ((explained || (own && state === "waiting")) && WORDS[reason]) || WORDS[state];
    const words = explained ? `${explained} Leave this page open, and it will play by itself.` : usual;
    return { state, reason, label, heading, words: this.#unconnected >= DIAGNOSIS_EXPLAINED ? this.#diagnosis : words };
  }
}
