// Begins what the peer will need first while its code is still arriving: a socket to a tracker,
// which takes two or three round trips to open, and connections that have found their addresses.
//
// It only guesses at the link, which the peer reads with more care. What it gets wrong goes unused.

import { forbid } from "./policy.js";
import { setTimeout } from "./timers.js";

// A tracker hangs up on a socket that has said nothing for 4 s. An older one than this, in ms, is not worth the risk.
const FRESH = 3000;
// A newcomer dials so many at once.
const FIRST_DIALS = 6;

/** @type {Promise<RTCCertificate> | undefined} */
let certificate;
/** @type {boolean | undefined} Whether a connection has ever been made, once one has been tried. */
let made;
/** @type {{ url?: string, socket?: WebSocket | null, heard: unknown[], servers?: string, connections: Promise<RTCPeerConnection | null>[] }} */
let early = { heard: [], connections: [] };

/** @param {string} url */
function dial(url) {
  try {
    return Object.assign(new WebSocket(url), { binaryType: "arraybuffer" });
  } catch (error) {
    // A secure page may open only secure sockets.
    if (error instanceof DOMException && error.name === "SecurityError") forbid(url);
    throw error;
  }
}

// One certificate serves every connection: making one takes longer than a round trip.
/** @param {RTCConfiguration} configuration */
async function create(configuration) {
  made ??= false;
  certificate ??= RTCPeerConnection.generateCertificate(/** @type {EcKeyGenParams} */ ({ name: "ECDSA", namedCurve: "P-256" }));
  const connection = new RTCPeerConnection({ ...configuration, certificates: [await certificate] });
  made = true;
  return connection;
}

// WebRTC may be missing, or be there only to refuse.
export const hasNoWebRTC = () => made === false;

// startEarly returns which of the link's trackers it chose.
/** @param {string} link */
export function startEarly(link) {
  const [page, fragment] = link.split("#"), fields = new URLSearchParams(fragment);
  const trackers = fields.getAll("tracker"), chosen = Math.floor(Math.random() * trackers.length), servers = fields.getAll("ice");
  const url = (trackers[chosen] ?? page).replace(/^http/, "ws").replace(/\/*(\?.*)?$/, "/tracker");
  if (!fields.has("key")) return;
  try {
    const socket = dial(url);
    /** @type {typeof early} */
    const mine = (early = { url, socket, heard: [], servers: servers.join(), connections: [] });
    socket.onmessage = (e) => mine.heard.push(e.data);
    // A place on a TURN server is too dear to take on a guess.
    if (servers.every((urls) => urls.startsWith("stun:"))) {
      const configuration = { iceServers: servers.map((urls) => ({ urls })), iceCandidatePoolSize: 1 };
      mine.connections = Array.from({ length: FIRST_DIALS }, () => create(configuration).catch(() => null));
    }
    setTimeout(() => {
      mine.socket?.close();
      for (const unused of mine.connections.splice(0)) unused.then((pc) => pc?.close());
    }, FRESH);
    return chosen;
  } catch {} // the peer will say what is wrong
}

// openSocket returns a WebSocket, which may be open already, and the messages that it has had.
/** @param {string} url */
export function openSocket(url) {
  const { socket, heard } = early;
  if (early.url !== url || !socket || socket.readyState > WebSocket.OPEN) return { socket: dial(url), heard: [] };
  early.socket = null;
  return { socket, heard };
}

/** @param {RTCIceServer[]} iceServers */
export async function newConnection(iceServers) {
  const ready = early.servers === iceServers.map((server) => server.urls).join() && (await early.connections.shift());
  return ready || create({ iceServers });
}
