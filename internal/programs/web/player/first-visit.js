// Calls a tracker while the player's script is coming, since a data channel takes four round trips to open. early.js takes the visit over.
// With a relay or a CDN the first picture comes from there, and a page that the tracker serves has a socket already.

import { skim, socketOf } from "./link.js";
import { timers } from "./timers.js";
import { turns, Visit } from "./visit.js";

const link = skim(location.href), direct = link?.direct[link.trackerIndex];
if (link && direct && !link.relay && !link.cdn && !globalThis.layermeshHint) {
  /** @type {NonNullable<typeof layermeshVisit>} */
  const first = {
    tracker: link.tracker, direct, began: performance.now(), turns, timers, heard: [], listener: (...event) => first.heard.push(event),
    visit: new Visit(socketOf(link.tracker), direct, (...event) => first.listener(...event)),
  };
  globalThis.layermeshVisit = first;
}
