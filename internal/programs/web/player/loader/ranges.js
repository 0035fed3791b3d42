// Ranges of HTTP.

export const OK = 200, PARTIAL = 206, UNSATISFIABLE = 416;

// A player would take a short range for a slow line. So it hears of one's progress only so many ms after its first byte, when the line really is slow.
export const OVERDUE = 1000;

/** @param {Span} span */
export const writeRange = ({ from, to, open }) => `bytes=${from}-${open ? "" : to - 1}`;

// readRange returns nothing if there is no header, and null if it does not say where the range ends.
/** @param {string | undefined} header */
export function readRange(header) {
  const [, from, last] = header?.match(/^bytes=(\d+)-(\d+)$/) ?? [];
  return last ? { from: Number(from), to: Number(last) + 1 } : header ? null : undefined;
}
