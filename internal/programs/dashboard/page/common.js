// What the page's scripts share. Whatever they show is set as text, never as HTML.

// An order that has had no answer for so long is given up.
export const PATIENCE_MS = 15_000;

export const $ = (/** @type {string} */ selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/**
 * @param {string} tag
 * @param {...(string | Node)} contents
 */
export function element(tag, ...contents) {
  const node = document.createElement(tag);
  node.append(...contents);
  return node;
}

/**
 * The page's own address may hold the token, and fetch refuses one that does. The browser still sends it.
 * @param {string} path
 * @param {RequestInit} options
 */
export function ask(path, options) {
  return fetch(new URL(path, location.origin + location.pathname), options);
}

export const capital = (/** @type {string} */ text) => text.charAt(0).toUpperCase() + text.slice(1);
