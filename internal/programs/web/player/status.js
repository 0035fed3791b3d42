// What the viewer is told. The peer explains the broadcast (see internal/programs/explain), and only what is of this device is worded here.

/**
 * Each has the element's state, a label, and then any heading and advice that cover the picture.
 * @satisfies {Record<string, [PlayerState, string, string?, string?]>}
 */
const OWN = {
  idle: ["idle", "Not started", "Live broadcast"],
  joining: ["joining", "Joining", "Joining the broadcast", "The picture usually starts in a few seconds."],
  downloading: ["queued", "Loading", "The player has not finished downloading", "If your internet is working, keep this open, and it will play as soon as it can."],
  unreached: ["queued", "No signal", "The broadcast is not reaching you", "If your internet is working, keep this open, and it will play as soon as it can."],
  base_only: ["base_only", "Basic quality"],
  resting: ["playing", "Paused"],
  resting_dark: ["waiting", "Paused", "The player is paused", "Press play, and it will start when it can."],
  undecodable: ["waiting", "No picture", "This browser cannot decode the picture", "Try another browser."],
  late: ["waiting", "No picture", "This device is not keeping up", "Close other tabs or programs, and it will play by itself."],
  no_video: ["no_video", "No video", "This broadcast has no picture", "It carries test data, which this page is receiving."],
  low_limit: ["low_limit", "Stopped", "The upload limit is too low", "Choose a higher limit, or not to share, and it will start again."],
  bad_link: ["bad_link", "Wrong link", "This link is not complete", "Ask the broadcaster for it again, and copy all of it."],
  unsupported: ["unsupported", "Stopped", "This browser cannot play the broadcast", "Update it, or try a recent Chrome, Edge, Firefox or Safari."],
  hls_offered: ["unsupported", "Not started", "This browser can play only the version for televisions", "It runs a little further behind."],
  hls_failed: ["unsupported", "Stopped", "The version for televisions is not reaching you", "If your internet is working, try again in a moment."],
  hls_refused: ["no_ticket", "No ticket", "You need a ticket to watch"],
  hls: ["hls", "TV version"],
  forbidden: ["failed", "Stopped", "This site does not let the player run", "Open the broadcaster's own link, or tell the site's owner."],
  failed: ["failed", "Stopped", "The player has stopped", "Reload the page to try again."],
};

/** @typedef {keyof typeof OWN} Own */

/** @type {Partial<Record<Own, string>>} */
const REASONS = { downloading: "no_signal", unreached: "no_signal" };

// So many skips in a row are more than a hiccup, and get an explanation.
const SKIPS_EXPLAINED = 3;

/**
 * @param {Own} name
 * @returns {Description}
 */
function own(name, reason = "", warning = "") {
  const [state, label, heading = "", advice = ""] = OWN[name];
  return { state, reason, label, heading, advice, warning };
}

export class Status {
  /** How the element stands while it has no peer. */
  standing;
  /** Whether the page has played without a peer, and did not give up before there was one. */
  prelude = false;
  /** Why it was given no ticket for a relay's HLS. */
  refusal = "";
  #skips = 0; // in a row, of the latest segments
  #own = 0; // the latest of those that came, and that the screen could not show
  /** @type {Fault} Why the screen showed less than came. */
  #fault = "";
  #rested = own("resting"); // what it says while it rests

  /** @param {Own} standing */
  constructor(standing) {
    this.standing = standing;
  }

  /** @param {(Description & { obstacle?: string }) | undefined} said until now. A rest neither removes an obstacle nor brings a picture. */
  rest(said) {
    this.standing = "resting";
    this.#rested = { ...(said?.obstacle ? said : own(said?.heading ? "resting_dark" : "resting")), reason: "resting" };
  }

  /** @param {Outcome} outcome */
  segment({ layers, reason }) {
    this.#skips = layers || reason === "unwatched" || reason === "no_video" ? 0 : this.#skips + 1;
    this.#own = this.#skips && reason ? this.#own + 1 : 0;
    if (layers || reason || this.#skips >= SKIPS_EXPLAINED) this.#fault = reason;
  }

  /**
   * @param {Peer | null} peer
   * @param {boolean} paused
   * @param {boolean} held whether the screen has an earlier picture than the live one
   * @returns {Description & { obstacle?: string }}
   */
  describe(peer, paused, held) {
    if (this.standing === "resting") return this.#rested;
    if (this.standing === "hls_refused") return { ...own(this.standing), advice: this.refusal };
    let said = peer && this.#describeBroadcast(peer);
    if (said && said.state !== "joining") this.prelude = false;
    if (this.prelude && this.#skips < SKIPS_EXPLAINED) said = own(this.#fault === "no_video" ? "no_video" : "base_only", "base_only");
    if (paused && held && (!said || said.heading) && !said?.obstacle) return own("resting", "", said?.warning);
    if (!said) return own(this.standing, REASONS[this.standing]);
    if (!paused || said.obstacle || said.state === "no_video") return said;
    return said.heading ? { ...said, advice: "The player is paused. Press play, and it will start when it can." } : { ...said, label: "Paused" };
  }

  /**
   * @param {Peer} peer
   * @returns {Description & { obstacle?: string }}
   */
  #describeBroadcast(peer) {
    const fault = this.#fault, dark = this.#skips >= SKIPS_EXPLAINED, ours = this.#own >= SKIPS_EXPLAINED;
    const said = peer.explain(dark && !ours);
    if (said.obstacle) return { ...said, state: said.obstacle, reason: "" };
    if (said.state !== "playing" && said.state !== "base_only") return said;
    if (dark) return ours && (fault === "late" || fault === "undecodable") ? own(fault, fault, said.warning) : { ...said, state: "waiting" };
    if (fault === "no_video") return own(fault, said.reason, said.warning);
    return fault === "undecodable" && said.state === "playing" ? own("base_only", fault, said.warning) : said;
  }
}
