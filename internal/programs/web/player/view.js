// The element's insides. They are built node by node and styled by an adopted sheet,
// since a strict Content-Security-Policy refuses markup in strings and inline styles.

import css from "./element.css";

export function h(tag, attributes = {}, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

// A screen reader reads out whatever is set, changed or not.
export function write(node, text) {
  if (node.textContent !== `${text}`) node.textContent = text;
}

export const size = (bytes) => (bytes < 1e9 ? `${(bytes / 1e6).toFixed(bytes < 1e7 ? 1 : 0)} MB` : `${(bytes / 1e9).toFixed(1)} GB`);

// A page cannot see how often TCP acknowledges a relay's video, so it reckons on the most that is usual, which may be twice the truth.
export const upTo = ({ fromRelay }) => (fromRelay ? "up to " : "");

const hidden = "";
const figures = (title, rows) => [h("h2", {}, title), h("dl", {}, ...Object.entries(rows).flatMap(([id, name]) => [h("dt", {}, name), h("dd", { id }, "–")]))];
const opener = (id, sheet, text) => h("button", { id, "aria-expanded": false, "aria-controls": sheet }, text);
const sheet = (id, name, ...children) => h("div", { id, class: "sheet", role: "group", "aria-label": name, tabindex: 0, hidden }, ...children);

const stage = () => h("div", { id: "stage", tabindex: -1 },
  h("video", { id: "video", part: "video", playsinline: "", controlslist: "nodownload noplaybackrate", "aria-label": "Live video" }),
  h("button", { id: "unmute", class: "main", hidden }, "Turn on sound"),
  h("div", { id: "cover" },
    h("div", { id: "mark", "aria-hidden": true }, ...Array.from({ length: 5 }, () => h("i"))),
    h("div", { role: "status" }, h("p", { id: "heading" }), h("p", { id: "words" })),
    h("button", { id: "start", class: "main", hidden }, "Watch")),
  h("p", { id: "warning", role: "alert" }));

const bar = () => h("div", { id: "bar", part: "bar" },
  h("span", { id: "label", role: "status" }),
  h("span", { id: "meter", role: "img", "aria-label": "Quality" }),
  h("div", { id: "consent" },
    h("div", { id: "ask", role: "group", "aria-labelledby": "question", hidden },
      h("p", { role: "status" }, h("span", { id: "question" }), " ", h("small", {}, "Either way, those you connect to can see your IP address.")),
      h("button", { id: "agree", class: "main" }, "Share"),
      h("button", { id: "refuse", class: "main" }, "Don’t share")),
    h("p", { id: "notice" }),
    h("select", { id: "sharing", "aria-label": "How much of your upload to share", "aria-describedby": "notice" })),
  opener("television", "tv", "TV"),
  opener("details", "panel", "Details"));

const details = () => sheet("panel", "Details",
  ...figures("Quality", { layers: "Layers", picture: "Picture", delay: "Behind live", skipped: "Segments skipped" })
    .toSpliced(1, 0, h("div", { id: "chart", role: "img", "aria-label": "Layers played in recent segments" })),
  ...figures("Neighbours", { parents: "Receiving from", children: "Sending to" }),
  ...figures("Traffic", { down: "In", up: "Out", fromPeers: "From viewers" }),
  h("p", { id: "keys" }, ...Object.entries({ K: "pause", M: "mute", F: "full screen", C: "captions", D: "details" })
    .map(([key, does]) => h("span", {}, h("kbd", {}, key), ` ${does} `))));

const television = () => sheet("tv", "Watch on a television",
  h("h2", {}, "Watch on a television"),
  h("button", { id: "cast", class: "main", hidden }, "Cast"),
  h("label", { for: "address" }, "Open this address in a television’s player, or any other that plays HLS."),
  h("input", { id: "address", readonly: "" }),
  h("button", { id: "copy" }, "Copy the address"),
  h("p", { id: "outcome", role: "status" }),
  h("video", { id: "remote", playsinline: "", preload: "metadata", hidden }));

let styles;

// render fills an element, and returns its nodes by their ids.
export function render(host) {
  const root = host.attachShadow({ mode: "open" });
  if (!styles) (styles = new CSSStyleSheet()).replaceSync(css);
  root.adoptedStyleSheets = [styles];
  root.append(h("div", { id: "frame", role: "group", "aria-label": "Video player" }, stage(), bar(), television(), details()));
  return Object.fromEntries([...root.querySelectorAll("[id]")].map((node) => [node.id, node]));
}
