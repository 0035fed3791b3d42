// Charts, drawn as SVG at the element's own size so that text stays crisp.

function add(svg, tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.textContent = text;
  svg.append(node);
}

// across returns a function from a point to its x, with the newest at the right.
function across(points, span, left, right) {
  const end = points.at(-1).at_ms;
  return (p) => right - ((end - p.at_ms) / span) * (right - left);
}

// round returns the least round number that is at least v.
function round(v) {
  const power = 10 ** Math.floor(Math.log10(v));
  return [1, 1.2, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10].map((m) => m * power).find((step) => step >= v);
}

// spark draws one value as a line, on a scale from zero to at least top, with gaps where it is null.
export function spark(svg, points, span, value, top) {
  const { clientWidth: w, clientHeight: h } = svg;
  const x = across(points, span, 0, w);
  const most = Math.max(top, ...points.map(value));
  const runs = [[]];
  for (const p of points) {
    if (value(p) === null) runs.push([]);
    else runs.at(-1).push(p);
  }
  svg.replaceChildren();
  for (const run of runs.filter((r) => r.length)) {
    const line = run.map((p) => `${x(p)},${h - 2 - (value(p) / most) * (h - 4)}`).join(" ");
    add(svg, "polygon", { points: `${x(run[0])},${h} ${line} ${x(run.at(-1))},${h}`, fill: "currentColor", opacity: 0.1 });
    add(svg, "polyline", { points: line, fill: "none", stroke: "currentColor", "stroke-width": 1.5 });
  }
}

// stack draws bands of {value, colour}, the first at the bottom. The axis counts
// in whole multiples of unit, and label writes its numbers.
export function stack(svg, points, span, bands, label, unit) {
  const [left, top, right, bottom] = [70, 10, svg.clientWidth, svg.clientHeight - 22];
  const x = across(points, span, left, right);
  const upto = (n, p) => bands.slice(0, n).reduce((sum, band) => sum + band.value(p), 0);
  const most = Math.max(...points.map((p) => upto(bands.length, p)));
  const step = Math.ceil(round(Math.max(1, most / unit / 4))) * unit;
  const y = (v) => bottom - (v / step / 4) * (bottom - top);

  svg.replaceChildren();
  for (let v = 0; v <= 4 * step; v += step) {
    add(svg, "line", { x1: left, x2: right, y1: y(v), y2: y(v) });
    add(svg, "text", { x: left - 8, y: y(v) + 4, "text-anchor": "end" }, v ? label(v) : "0");
  }
  for (let ago = 0; ago < span; ago += span > 120_000 ? 60_000 : 20_000) {
    const at = { x: right - (ago / span) * (right - left), y: bottom + 18, "text-anchor": ago ? "middle" : "end" };
    add(svg, "text", at, ago ? `−${Math.floor(ago / 60_000)}:${String((ago / 1000) % 60).padStart(2, "0")}` : "now");
  }
  const edge = (n) => points.map((p) => `${x(p)},${y(upto(n, p))}`);
  bands.forEach(({ colour }, n) => {
    add(svg, "polygon", { points: [...edge(n + 1), ...edge(n).reverse()].join(" "), fill: colour, opacity: 0.85 });
  });
}
