// Asks a tracker's door for a pass, as if it were a STUN server.

import { fromBase64 } from "./link.js";
import { now, setTimeout, sleep } from "./timers.js";

// A door's answer is an address of one of these forms. With its port, that is a pass: see network/knock.
const PASS = / (?:(24[0-7]\.[\d.]+)|100::(f[0-7]\w\w):(\w+)) (\d+) typ srflx/, QUOTE_BIT = 4, FIRST_PORT = 1024, TURN_UNIT = 50;
// An answer has KNOCKING ms to come, and each of a tracker's ports has HEAD_START over the next.
export const KNOCKING = 2000;
const HEAD_START = 150;
// A knock that took over LONGEST_TRIP was held up or repeated, which says nothing of the next packet.
const LONGEST_TRIP = 400;

/**
 * @typedef {{ ip: string, port: number }} Port
 * @typedef {{ door: Port, pass: string, reserved: boolean, told: number, at: number, trip: number, owner?: object, unheard?: boolean }} Turn
 */

export const time = () => 1000 * now();

/** @param {Iterable<number>} bytes */
const hex = (bytes) => [...bytes].map((b) => b.toString(16).padStart(2, "0"));

/** @param {string} direct as a link has it */
export function readDirect(direct) {
  const bytes = fromBase64(direct), ports = [];
  for (let at = 32; at < bytes.length; at += 3 + bytes[at]) {
    const end = at + 1 + bytes[at], ip = bytes.subarray(at + 1, end);
    ports.push({ ip: ip.length === 4 ? ip.join(".") : hex(ip).join("").replace(/.{4}\B/g, "$&:"), port: 256 * bytes[end] + bytes[end + 1], order: ip.length + Math.random() });
  }
  return { fingerprint: hex(bytes.subarray(0, 32)), ports: ports.sort((a, b) => a.order - b.order) };
}

/**
 * knock resolves to nothing if there is no answer, or no WebRTC.
 * @param {Port} door whose ip may be a name
 * @returns {Promise<Turn | undefined>}
 */
export function knock(door) {
  /** @type {RTCPeerConnection | undefined} */
  let pc;
  return new Promise((resolve, reject) => {
    let began = 0;
    pc = new RTCPeerConnection({ iceServers: [{ urls: `stun:${door.ip.includes(":") ? `[${door.ip}]` : door.ip}:${door.port}` }] });
    pc.onicecandidate = ({ candidate }) => {
      const [, ipv4, high, low, port] = candidate?.candidate.match(PASS) ?? [];
      began ||= time();
      if (!port) return;
      const address = ipv4 ? hex(ipv4.split(".").map(Number)).join("") : high + low.padStart(4, "0"), told = time();
      const pass = address + Number(port).toString(16).padStart(4, "0"), reserved = !(Number(pass[1]) & QUOTE_BIT);
      const trip = Math.min(told - began, LONGEST_TRIP);
      resolve({ door, pass, reserved, told, at: told + (Number(port) - FIRST_PORT) * TURN_UNIT, trip });
    };
    pc.createDataChannel("");
    pc.setLocalDescription().catch(reject);
    setTimeout(reject, KNOCKING);
  }).catch(() => undefined).finally(() => pc?.close());
}

/**
 * ask knocks at a tracker's ports in turn. Those of IPv4 come first, since its packets are shorter.
 * @param {string} direct
 */
export async function ask(direct) {
  let answered = false;
  const turn = await Promise.any(readDirect(direct).ports.map(async (door, i) => {
    if (i > 0) await sleep(i * HEAD_START);
    return (answered ? undefined : await knock(door)) ?? Promise.reject();
  })).catch(() => undefined);
  answered = true;
  return turn;
}
