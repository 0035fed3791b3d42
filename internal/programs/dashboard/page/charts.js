// Charts, drawn as SVG at the element's own size so that text stays crisp.

/** @import { Point } from "./state.js" */

/**
 * @param {Element} svg
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function add(svg, tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, String(value));
  node.textContent = text;
  svg.append(node);
}

/**
 * Returns a function from a point to its x, with the newest at the right.
 * @param {Point[]} points
 * @param {number} span
 * @param {number} left
 * @param {number} right
 * @returns {(p: Point) => number}
 */
function across(points, span, left, right) {
  const end = points[points.length - 1].at_ms;
  return (p) => right - ((end - p.at_ms) / span) * (right - left);
}

/**
 * Returns the least round number that is at least v.
 * @param {number} v
 */
function round(v) {
  const power = 10 ** Math.floor(Math.log10(v));
  return [1, 1.2, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10].map((m) => m * power).find((step) => step >= v) ?? v;
}

/**
 * Draws one value as a line, on a scale from zero to at least top, with gaps where it is null.
 * @param {Element} svg
 * @param {Point[]} points
 * @param {number} span
 * @param {(p: Point) => number | null} value
 * @param {number} top
 */
export function spark(svg, points, span, value, top) {
  const { clientWidth: w, clientHeight: h } = svg;
  const x = across(points, span, 0, w);
  const most = Math.max(top, ...points.map((p) => value(p) ?? 0));
  /** @type {Point[][]} */
  const runs = [[]];
  for (const p of points) {
    if (value(p) === null) runs.push([]);
    else runs[runs.length - 1].push(p);
  }
  svg.replaceChildren();
  for (const run of runs.filter((r) => r.length)) {
    const line = run.map((p) => `${x(p)},${h - 2 - ((value(p) ?? 0) / most) * (h - 4)}`).join(" ");
    add(svg, "polygon", { points: `${x(run[0])},${h} ${line} ${x(run[run.length - 1])},${h}`, fill: "currentColor", opacity: 0.1 });
    add(svg, "polyline", { points: line, fill: "none", stroke: "currentColor", "stroke-width": 1.5 });
  }
}

/**
 * Draws bands, the first at the bottom.
 * @param {Element} svg
 * @param {Point[]} points
 * @param {number} span
 * @param {{value: (p: Point) => number, colour: string}[]} bands
 * @param {(v: number) => string} label writes the numbers of the axis
 * @param {number} unit of which those are whole multiples
 */
export function stack(svg, points, span, bands, label, unit) {
  const [left, top, right, bottom] = [70, 10, svg.clientWidth, svg.clientHeight - 22];
  const x = across(points, span, left, right);
  /** @type {(n: number, p: Point) => number} */
  const upto = (n, p) => bands.slice(0, n).reduce((sum, band) => sum + band.value(p), 0);
  const most = Math.max(...points.map((p) => upto(bands.length, p)));
  const step = Math.ceil(round(Math.max(1, most / unit / 4))) * unit;
  const y = (/** @type {number} */ v) => bottom - (v / step / 4) * (bottom - top);

  svg.replaceChildren();
  for (let v = 0; v <= 4 * step; v += step) {
    add(svg, "line", { x1: left, x2: right, y1: y(v), y2: y(v) });
    add(svg, "text", { x: left - 8, y: y(v) + 4, "text-anchor": "end" }, v ? label(v) : "0");
  }
  for (let ago = 0; ago < span; ago += span > 120_000 ? 60_000 : 20_000) {
    const at = { x: right - (ago / span) * (right - left), y: bottom + 18, "text-anchor": ago ? "middle" : "end" };
    add(svg, "text", at, ago ? `−${Math.floor(ago / 60_000)}:${String((ago / 1000) % 60).padStart(2, "0")}` : "now");
  }
  const edge = (/** @type {number} */ n) => points.map((p) => `${x(p)},${y(upto(n, p))}`);
  bands.forEach(({ colour }, n) => {
    add(svg, "polygon", { points: [...edge(n + 1), ...edge(n).reverse()].join(" "), fill: colour, opacity: 0.85 });
  });
}
