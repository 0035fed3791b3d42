// The element's insides. They are built node by node and styled by an adopted sheet,
// since a strict Content-Security-Policy refuses markup in strings and inline styles.

import css from "./element.css";

/**
 * @param {string} tag
 * @param {Record<string, string | number | boolean>} attributes
 * @param {(Node | string)[]} children
 */
export function h(tag, attributes = {}, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, `${value}`);
  node.append(...children);
  return node;
}

// A screen reader reads out whatever is set, changed or not.
/**
 * @param {Node} node
 * @param {string | number} text
 */
export function write(node, text) {
  if (node.textContent !== `${text}`) node.textContent = `${text}`;
}

/**
 * offer fills a menu of tracks, which is hidden if there are none. Their names are only ever text.
 * @param {HTMLSelectElement} menu
 * @param {{ label: string, language: string }[]} tracks
 * @param {number} chosen
 */
export function offer(menu, tracks, chosen) {
  const same = tracks.length === menu.length && tracks.every(({ label }, i) => menu[i].textContent === label); // it may be open
  if (!same) menu.replaceChildren(...tracks.map(({ label, language }, value) => h("option", { value, lang: language, dir: "auto" }, label)));
  menu.selectedIndex = chosen;
  menu.parentElement?.toggleAttribute("hidden", !tracks.length);
}

/**
 * One who uses a pointer does not know that a menu has the focus, and expects the keys to be the player's.
 * @param {UI} ui
 * @param {HTMLSelectElement} menu
 * @param {(value: number) => void} choose
 */
export function onChoice({ stage }, menu, choose) {
  let pointed = false;
  for (const type of ["pointerdown", "blur"]) menu.addEventListener(type, () => (pointed = type !== "blur"));
  menu.onchange = () => {
    choose(Number(menu.value));
    if (pointed) stage.focus();
  };
}

/** @param {number} bytes */
export const size = (bytes) => (bytes < 1e9 ? `${(bytes / 1e6).toFixed(bytes < 1e7 ? 1 : 0)} MB` : `${(bytes / 1e9).toFixed(1)} GB`);

// A page cannot see how often TCP acknowledges a relay's video, so it reckons on the most that is usual, which may be twice the truth.
/** @param {{ fromRelay: number }} stats */
export const upTo = ({ fromRelay }) => (fromRelay ? "up to " : "");

// These are outlines on a grid of 24.
const SPEAKER = "M4 9v6h4l5 4V5L8 9z";
const ICONS = {
  Play: "M7 4v16l13-8z",
  Pause: "M8 5v14M16 5v14",
  "Back 10 seconds": "M4 4v5h5M4.5 9A8.5 8.5 0 1 1 4 14M12 8v4l3 2",
  Mute: `${SPEAKER}M17 8a6 6 0 0 1 0 8`,
  Unmute: `${SPEAKER}M17 9l5 6m0-6l-5 6`,
  Captions: "M3 5h18v14H3zM10 10H7v4h3M17 10h-3v4h3",
  Commentary: "M4 5h16v11h-9l-4 4v-4H4z",
  "Picture in picture": "M9 19H3V5h18v5M13 14h8v5h-8z",
  "Full screen": "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5",
  "Leave full screen": "M4 9h5V4M15 4v5h5M20 15h-5v5M9 20v-5H4",
};

/**
 * draw gives a button a name, and the icon for it.
 * @param {HTMLElement} button
 * @param {keyof typeof ICONS} name
 */
export function draw(button, name) {
  if (button.title === name) return button;
  const [svg, path] = ["svg", "path"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  path.setAttribute("d", ICONS[name]);
  svg.append(path);
  button.replaceChildren(svg);
  button.setAttribute("aria-label", (button.title = name));
  return button;
}

const hidden = "";
/** @type {(title: string, rows: Record<string, string>) => HTMLElement[]} */
const figures = (title, rows) => [h("h2", {}, title), h("dl", {}, ...Object.entries(rows).flatMap(([id, name]) => [h("dt", {}, name), h("dd", { id }, "–")]))];
/** @type {(id: string, sheet: string, text: string) => HTMLElement} */
const opener = (id, sheet, text) => h("button", { id, "aria-expanded": false, "aria-controls": sheet }, text);
/** @type {(id: string, name: string, ...children: Node[]) => HTMLElement} */
const sheet = (id, name, ...children) => h("div", { id, class: "sheet", role: "group", "aria-label": name, tabindex: 0, hidden }, ...children);

/** @type {(id: string, name: string, icon: keyof typeof ICONS) => HTMLElement} */
const menu = (id, name, icon) => h("div", { class: "menu", hidden }, draw(h("span", { "aria-hidden": true }), icon), h("select", { id, title: name, "aria-label": name }));

const stage = () => h("div", { id: "stage", tabindex: -1 },
  h("video", { id: "video", part: "video", playsinline: "", "aria-label": "Live video" }),
  h("button", { id: "unmute", class: "main", hidden }, "Turn on sound"),
  h("div", { id: "cover" },
    h("div", { id: "mark", "aria-hidden": true }, ...Array.from({ length: 5 }, () => h("i"))),
    h("div", { role: "status" }, h("p", { id: "heading", dir: "auto" }), h("p", { id: "words" })),
    h("div", { id: "bill", hidden }, h("p", { id: "next" }), h("p", { id: "countdown", role: "timer" }), h("p", { id: "date" })),
    h("button", { id: "start", class: "main", hidden }, "Watch")),
  h("div", { id: "buttons" },
    h("button", { id: "pause" }),
    h("button", { id: "mute" }),
    h("input", { id: "volume", type: "range", max: 1, step: 0.05, "aria-label": "Volume" }),
    h("span"),
    menu("sound", "Commentary", "Commentary"),
    menu("subtitles", "Subtitles", "Captions"),
    draw(h("button", { id: "captions" }), "Captions"),
    h("div", { id: "picker", class: "menu", hidden }, h("span", { id: "picked", "aria-hidden": true }), h("select", { id: "quality", title: "Quality", "aria-label": "Quality" })),
    draw(h("button", { id: "pop" }), "Picture in picture"),
    h("button", { id: "fill" })),
  h("p", { id: "warning", role: "alert" }));

export const consent = () => h("div", { id: "consent" },
  h("div", { id: "ask", role: "group", "aria-labelledby": "question", hidden },
    h("p", { id: "asking", role: "status", tabindex: -1 }, h("span", { id: "question" }), " ", h("small", {}, "Either way, those you connect to can see your IP address.")),
    h("button", { id: "agree", class: "main" }, "Share"),
    h("button", { id: "refuse", class: "main" }, "Don’t share")),
  h("p", { id: "notice", tabindex: -1 }),
  h("button", { id: "reconsider", "aria-describedby": "notice" }, "Share…"),
  h("select", { id: "sharing", "aria-label": "How much of your upload to share", "aria-describedby": "notice" }));

const bar = () => h("div", { id: "bar", part: "bar" },
  h("span", { id: "label", role: "status" }),
  h("span", { id: "meter", role: "img", "aria-label": "Quality" }),
  h("bdi", { id: "title" }),
  consent(),
  Object.assign(opener("television", "tv", "TV"), { hidden: true }),
  opener("details", "panel", "Details"));

const details = () => sheet("panel", "Details",
  ...figures("Quality", { layers: "Layers", picture: "Picture", delay: "Behind live", skipped: "Segments skipped" })
    .toSpliced(1, 0, h("div", { id: "chart", role: "img", "aria-label": "Layers played in recent segments" })),
  ...figures("Neighbours", { parents: "Receiving from", children: "Sending to" }),
  ...figures("Traffic", { down: "In", up: "Out", fromPeers: "From viewers" }),
  h("p", { id: "keys" }, ...Object.entries({ K: "pause", M: "mute", "↑": "louder", "↓": "quieter", "←": "back", "→": "forward", L: "live", F: "full screen", C: "captions", D: "details" })
    .map(([key, does]) => h("span", {}, h("kbd", {}, key), ` ${does} `))));

const television = () => sheet("tv", "Watch on a television",
  h("h2", {}, "Watch on a television"),
  h("button", { id: "cast", class: "main", hidden }, "Cast"),
  h("label", { for: "address" }, "Open this address in a television’s player, or any other that plays HLS."),
  h("input", { id: "address", readonly: "" }),
  h("button", { id: "copy" }, "Copy the address"),
  h("p", { id: "outcome", role: "status" }),
  h("video", { id: "remote", playsinline: "", preload: "metadata", hidden }));

/** @type {CSSStyleSheet | undefined} The element and the loader are bundled apart, so there is only one. */
let styles;

/**
 * fill gives an element its insides, and returns the nodes by their ids.
 * @param {HTMLElement} host
 * @param {string} style
 * @param {HTMLElement} insides
 */
export function fill(host, style, insides) {
  const root = host.attachShadow({ mode: "open" });
  if (!styles) (styles = new CSSStyleSheet()).replaceSync(style);
  root.adoptedStyleSheets = [styles];
  root.append(insides);
  return /** @type {UI} */ (Object.fromEntries([...root.querySelectorAll("[id]")].map((node) => [node.id, node])));
}

/** @param {HTMLElement} host */
export const render = (host) => fill(host, css, h("div", { id: "frame", role: "group", "aria-label": "Video player" }, stage(), bar(), television(), details()));
