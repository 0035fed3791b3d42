// The viewer's choices. An embedded page may be refused storage, and then they last only as long as the page.

/** @type {Map<string, string>} */
const unstored = new Map();

/** @param {string} key */
export function recall(key) {
  try {
    return unstored.get(key) ?? localStorage.getItem(key) ?? "";
  } catch {
    return "";
  }
}

/**
 * @param {string} key
 * @param {string | number | boolean} value
 */
export function remember(key, value) {
  try {
    localStorage.setItem(key, `${value}`);
    unstored.delete(key);
  } catch {
    unstored.set(key, `${value}`);
  }
}
