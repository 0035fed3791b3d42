// Whether the browser is still on the network that it was on, for one that does not say.
//
// A connection to a neighbour is bound to a network, and dies with it. So the page is on the same one
// for as long as each new connection overlaps an older one that is still heard. Each such stretch has a number.

// Every neighbour speaks more often than this, in ms.
const SILENCE = 2500;

let stretch = 0, lastHeard = -Infinity;

const isSilent = () => performance.now() - lastHeard > SILENCE;

// hear is told of each message, and when its connection opened.
/** @param {number} opened */
export function hear(opened) {
  if (opened > lastHeard) {
    if (!isSilent()) return;
    stretch++;
  }
  lastHeard = performance.now();
}

// here returns a test of whether the page is still on this network. With no connection, that is the next one's.
export function here() {
  const present = stretch + Number(isSilent());
  return () => stretch <= present;
}
