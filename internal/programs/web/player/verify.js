// The checks of a manifest and of the time, for the segments that are played before there is a peer.
//
// This is the only logic that is written twice. Go's is in core/stream and core/peer/clock, and both are held to
// ../testdata/vectors.json. docs/developers/protocol.md gives the bytes. Times are in ms.

// Each version has so many bytes before its extras.
/** @type {Record<number, number>} */
const FIXED = { 3: 54, 4: 60, 5: 62, 6: 68 };
const PER_LAYER = 10, DIGEST = 16, SIGNATURE = 64;
const MAX_LAYERS = 8, MAX_BLOCKS = 63;
// A block fills so many packets, but for some room.
/** @param {number} packets */
const blockLength = (packets) => packets * 1147 - 40;

/** @param {(string | Uint8Array)[]} parts */
export const joined = (...parts) => new Uint8Array(parts.flatMap((part) => [...(typeof part === "string" ? new TextEncoder().encode(part) : part)]));

/** @param {Uint8Array} bytes */
const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @type {(bytes: Bytes, length: number) => Promise<string>} */
const digest = async (bytes, length) => hex(new Uint8Array(await crypto.subtle.digest("SHA-256", bytes), 0, length));

/** @type {(bytes: Uint8Array) => (at: number, width: number) => number} */
const numbersIn = (bytes) => (at, width) => bytes.subarray(at, at + width).reduce((n, byte) => 256 * n + byte, 0);

/**
 * @typedef {{ key: CryptoKey, tag: string }} Identity
 * @typedef {Awaited<ReturnType<typeof openManifest>>} Manifest
 * @typedef {object} Reading The origin's clock, of that name, showed from earliest to latest at a local time from sent to answered.
 * @property {number} clock
 * @property {number} earliest
 * @property {number} latest
 * @property {number} sent
 * @property {number} answered
 */

/** @param {{ key: Bytes, name: string }} stream */
export const tagOf = ({ key, name }) => digest(joined("layermesh stream\0", key, name), 8);

/**
 * @param {{ key: Bytes, name: string }} stream
 * @returns {Promise<Identity>}
 */
export async function identify({ key, name }) {
  const [imported, tag] = await Promise.all([crypto.subtle.importKey("raw", key, "Ed25519", false, ["verify"]), tagOf({ key, name })]);
  return { key: imported, tag };
}

/**
 * openManifest rejects unless the broadcaster signed it, for this broadcast.
 * @param {Identity} identity
 * @param {Bytes} raw
 */
export async function openManifest({ key, tag }, raw) {
  const signed = raw.subarray(0, -SIGNATURE), number = numbersIn(signed);
  if (!(signed.length >= FIXED[raw[0]]) || hex(raw.subarray(1, 9)) !== tag) throw new Error("not a manifest of this broadcast");
  if (!(await crypto.subtle.verify("Ed25519", key, raw.subarray(-SIGNATURE), joined("layermesh manifest\0", signed)))) throw new Error("a forged manifest");
  const ladder = number(29, 1), table = FIXED[raw[0]] + number(52, 2), digests = signed.subarray(table + ladder * PER_LAYER);
  const layers = Array.from({ length: ladder }, (_, j) => ({ size: number(table + j * PER_LAYER + 4, 4), block: blockLength(number(table + j * PER_LAYER + 8, 2)) }));
  const blocks = layers.reduce((n, { size, block }) => n + (block > 0 ? Math.ceil(size / block) : Infinity), 0);
  if (!ladder || ladder > MAX_LAYERS || blocks > MAX_BLOCKS || signed.length !== table + ladder * PER_LAYER + blocks * DIGEST) throw new Error("a malformed manifest");
  return { seq: number(9, 4), due: number(13, 6), segment: number(24, 2), delay: number(26, 3), clock: number(30, 4), count: number(38, 4), ladder, base: layers[0], digests };
}

/**
 * checkBase rejects unless the bytes are the whole of the manifest's base.
 * @param {Manifest} manifest
 * @param {Bytes} bytes
 */
export async function checkBase({ base: { size, block }, digests }, bytes) {
  const sums = await Promise.all(Array.from({ length: Math.ceil(size / block) }, (_, i) => digest(bytes.subarray(i * block, (i + 1) * block), DIGEST)));
  if (bytes.length !== size || !hex(digests).startsWith(sums.join(""))) throw new Error("a forged base");
}

// Two clocks part by at most DRIFT of the time. A picture is late from LEAST_JUMP after it is due, and LATE_RISK of that may go on doubt.
const DRIFT = 1e-4, LEAST_JUMP = 100, LATE_RISK = 50;

/**
 * originTime returns the bounds on the origin's clock at a local time.
 * @param {Reading} reading
 * @param {number} now
 */
export function originTime({ earliest, latest, sent, answered }, now) {
  const slack = (now - sent) * DRIFT;
  return { earliest: earliest + now - answered - slack, latest: latest + 1 + now - sent + slack };
}

/**
 * contradict reports whether two readings cannot both be right.
 * @param {Reading} one
 * @param {Reading} other
 */
export function contradict(one, other) {
  const [a, b] = [one, other].map((reading) => originTime(reading, Math.max(one.answered, other.answered)));
  return Math.max(a.earliest, b.earliest) - Math.min(a.latest, b.latest) > LEAST_JUMP;
}

/**
 * inTime reports whether a segment is surely not late. The reading must be of the clock that it was signed by, be
 * close enough, and not be so far behind that the segment could not have been made yet.
 * @param {Manifest} manifest
 * @param {Reading} reading
 * @param {number} now
 */
export function inTime({ clock, due, segment, delay }, reading, now) {
  const { earliest, latest } = originTime(reading, now);
  return clock === reading.clock && latest - earliest <= segment + LATE_RISK && latest <= due && latest >= due - delay - segment - LEAST_JUMP;
}
