// Names are short, so an advert's files may have the same as the stream's. This tells them apart by what comes before the name.

// Another folder is tried only after so many files with none from the proven one.
const STRAYS = 3;

/**
 * folderOf returns the parts of an address that come before a file's name.
 * @param {string} url
 * @param {Found} found
 */
export function folderOf(url, { parts }) {
  const { host, pathname } = new URL(url, document.baseURI);
  return `${host}${pathname}`.split("/").slice(0, -parts);
}

export class Folders {
  /** @type {(string | null)[] | undefined} That of the signed files. A part is null once it has been seen to change, as a token does. */
  #proven;
  #strays = 0;
  // A difference at the same length could pass unseen another time, and so is the one verdict that stands for as long as the page.
  #allDiffer = false;
  /** @type {Set<string>} */
  #differing = new Set();

  /** @param {string[]} folder */
  #isProven(folder) {
    const proven = this.#proven;
    return !proven || (proven.length === folder.length && proven.every((part, i) => part === null || part === folder[i]));
  }

  /**
   * isHopeful takes each file's, and reports whether the mesh is worth asking.
   * @param {string[]} folder
   */
  isHopeful(folder) {
    this.#strays = this.#isProven(folder) ? 0 : this.#strays + 1;
    return this.#strays === 0 || this.#strays >= STRAYS;
  }

  /** @param {string[]} folder that had a file as it was signed */
  prove(folder) {
    const proven = this.#proven?.length === folder.length ? this.#proven : folder;
    this.#proven = proven.map((part, i) => (part === folder[i] ? part : null));
  }

  /**
   * A file of another length bars nothing of the stream's, since the end of each would show the same. The encoder may be on a backup.
   * @param {string[]} folder that had other bytes
   * @param {boolean} resized
   */
  bar(folder, resized) {
    if (this.#isProven(folder)) this.#allDiffer ||= !resized;
    else this.#differing.add(folder.join("/"));
  }

  /** @param {string[]} folder */
  isBarred(folder) {
    return this.#allDiffer || this.#differing.has(folder.join("/"));
  }
}
