// Finds the tracks in a segment's layers. docs/developers/formats.md gives their format.

// High profile at level 4.2 covers 1080p at 60 frames a second.
export const TYPES = { video: 'video/mp4; codecs="avc1.64002a"', sound: 'audio/mp4; codecs="mp4a.40.2"' };

const HEAD = 8; // a box's length and type
const MOST_SUBTITLES = 8;

/** @typedef {{ start: number, end: number }} Box */

// boxes yields each box's type, where its contents begin, and where it ends.
/**
 * @param {DataView} view
 * @param {number} from
 * @param {number} to
 */
function* boxes(view, from, to) {
  while (from + HEAD <= to) {
    const end = from + view.getUint32(from);
    if (end < from + HEAD || end > to) return;
    yield { type: String.fromCharCode(...[4, 5, 6, 7].map((i) => view.getUint8(from + i))), start: from + HEAD, end };
    from = end;
  }
}

/**
 * @param {DataView} view
 * @param {Box} box
 * @param {string[]} path
 */
function find(view, box, ...path) {
  for (const type of path) {
    const inner = [...boxes(view, box.start, box.end)].find((b) => b.type === type);
    if (!inner) throw new RangeError(`there is no ${type} box`);
    box = inner;
  }
  return box;
}

// samples returns where a fragment's samples are, their times in seconds, and the same in ticks as its boxes give them.
/**
 * @param {DataView} view
 * @param {Box} moov
 * @param {Box} moof
 */
function samples(view, moov, moof) {
  const mdhd = find(view, moov, "trak", "mdia", "mdhd").start;
  const [tfhd, tfdt, trun] = ["tfhd", "tfdt", "trun"].map((type) => find(view, moof, "traf", type).start);
  const scale = view.getUint32(mdhd + (view.getUint8(mdhd) ? 20 : 12));
  let ticks = view.getUint8(tfdt) ? Number(view.getBigUint64(tfdt + 4)) : view.getUint32(tfdt + 4);

  // A box's flags say which of its fields are there.
  let at = 0, flags = 0;
  /** @param {number} box */
  const open = (box) => ([at, flags] = [box + 8, view.getUint32(box)]);
  /** @param {number} flag */
  const field = (flag) => (flags & flag ? view.getInt32((at += 4) - 4) : undefined);
  open(tfhd);
  const [, usualLength = 0, usualSize = 0] = [0x2, 0x8, 0x10].map(field);
  open(trun);
  let offset = moof.start - HEAD + ([0x1, 0x4].map(field)[0] ?? 0);
  return Array.from({ length: Math.min(view.getUint32(trun + 4), view.byteLength) }, () => {
    const [length = usualLength, size = usualSize, , delay = 0] = [0x100, 0x200, 0x400, 0x800].map(field);
    const sample = { offset, size, start: (ticks + delay) / scale, end: (ticks + delay + length) / scale, ticks, delay, length };
    [offset, ticks] = [offset + size, ticks + length];
    return sample;
  });
}

/** @param {Bytes} layer */
function* tracks(layer) {
  const view = new DataView(layer.buffer, layer.byteOffset, layer.length);
  let start = 0, moov, moof;
  for (const box of boxes(view, 0, layer.length)) {
    if (box.type === "moov") moov = box;
    if (box.type === "moof") moof = box;
    if (box.type === "mdat") {
      if (!moov || !moof) return;
      const id = view.getUint32(find(view, moof, "traf", "tfhd").start + 4);
      yield { id, header: layer.subarray(start, moov.end), fragment: layer.subarray(moov.end, box.end), view, samples: samples(view, moov, moof) };
      start = box.end;
    }
  }
}

/** @param {Uint8Array[]} parts */
function concat(...parts) {
  const bytes = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    bytes.set(part, at);
    at += part.length;
  }
  return bytes;
}

/**
 * build returns a box that has some words of 32 bits, and then some bytes.
 * @param {string} type
 * @param {number[]} words
 * @param {Uint8Array[]} inner
 */
function build(type, words, ...inner) {
  const bytes = concat(new Uint8Array(HEAD + 4 * words.length), ...inner), view = new DataView(bytes.buffer);
  [bytes.length, 0, ...words].forEach((word, i) => view.setUint32(4 * i, word));
  bytes.set(new TextEncoder().encode(type), 4);
  return bytes;
}

// A box's version and flags: offsets count from the moof; times have 64 bits; and each sample has every field, with a signed delay.
const FROM_MOOF = 0x20000, WIDE = 0x1000000, EVERY_FIELD = 0x1000f01;
// A sample's flags.
const KEY = 0x2000000, NOT_KEY = 0x1010000;

/**
 * merge puts a rendition's unreferenced frames back among its others, in the order in which they are decoded.
 * @param {Track} kept
 * @param {Track} added
 * @param {boolean} continues
 */
function merge(kept, added, continues) {
  const all = [kept, added].flatMap(({ view, samples }) => samples.map((s) => ({ ...s, data: new Uint8Array(view.buffer, view.byteOffset + s.offset, s.size) })));
  all.sort((a, b) => a.ticks - b.ticks);
  const { ticks } = all[0], end = kept.samples.reduce((sum, s) => sum + s.length, kept.samples[0].ticks);
  const fields = all.flatMap((s, i) => [(all[i + 1]?.ticks ?? end) - s.ticks, s.size, i || continues ? NOT_KEY : KEY, s.delay]);
  /** @param {number} offset */
  const moof = (offset) => build("moof", [], build("mfhd", [0, 1]), build("traf", [],
    build("tfhd", [FROM_MOOF, kept.id]), build("tfdt", [WIDE, ticks / 2 ** 32, ticks % 2 ** 32]), build("trun", [EVERY_FIELD, all.length, offset, ...fields])));
  const [whole] = tracks(concat(kept.header, moof(moof(0).length + HEAD), build("mdat", [], ...all.map((s) => s.data))));
  return whole;
}

/**
 * choose returns the pictures of the top layer, and the base's pictures and sound or else the commentary, and its subtitles, or nothing if the layers are not video.
 * @param {Layers} layers
 * @returns {Tracks | undefined}
 */
export function choose({ base, top, added, sound: commentary, continues = false }) {
  try {
    const [own] = tracks(top), [lowest, main] = tracks(base), [sound] = commentary ? tracks(commentary) : [main], [more] = added ? tracks(added) : [];
    const video = more ? merge(own, more, continues) : own;
    if (video?.samples.length && lowest?.samples.length && sound?.samples.length) return { video, lowest, sound, subtitles: subtitles(base) };
  } catch {} // a box is missing, or is too short
}

/**
 * baseOf returns a segment with only its base.
 * @template {Layers} T
 * @param {T} segment
 * @returns {T}
 */
export const baseOf = (segment) => ({ ...segment, layers: 1, top: segment.base, added: undefined, rendition: 0, continues: false });

/**
 * messages returns a base's emsg boxes of version 0, with their times in seconds. Those that it repeats have an age, in segments.
 * @param {Bytes} base
 * @returns {{ scheme: string, value: string, id: number, age: number, offset: number, duration: number | null, data: Bytes }[]}
 */
export function messages(base, age = 0) {
  const view = new DataView(base.buffer, base.byteOffset, base.length), FIELDS = 16, UNKNOWN = 0xffffffff;
  return [...boxes(view, 0, base.length)].flatMap(({ type, start, end }) => {
    const since = type === "past" && !age && start + 4 < end && view.getUint32(start);
    if (since) return messages(base.subarray(start + 4, end), since);
    const at = type === "emsg" && !base[start] ? base.indexOf(0, base.indexOf(0, start + 4) + 1) + 1 : 0;
    if (at < start || at + FIELDS >= end) return [];
    const [scheme, value] = new TextDecoder().decode(base.subarray(start + 4, at)).split("\0");
    const [scale, delta, length, id] = [0, 4, 8, 12].map((field) => view.getUint32(at + field));
    return scale ? [{ scheme, value, id, age, offset: delta / scale, duration: length === UNKNOWN ? null : length / scale, data: base.slice(at + FIELDS, end) }] : [];
  });
}

/**
 * subtitles returns a base's tracks of those.
 * @param {Bytes} base
 */
function subtitles(base) {
  return [...boxes(new DataView(base.buffer, base.byteOffset, base.length), 0, base.length)].filter(({ type }) => type === "lmtx").slice(0, MOST_SUBTITLES).map(({ start, end }) => {
    const [language, label = "", ...fields] = new TextDecoder().decode(base.subarray(start, end)).split("\0"), cues = [];
    for (let i = 0; i + 3 < fields.length; i += 3) cues.push({ from: Number(fields[i]) / 1000, to: Number(fields[i + 1]) / 1000, text: fields[i + 2] });
    return { language, label, cues: cues.filter(({ from, to }) => from >= 0 && to > from && to < Infinity) };
  });
}
