// Puts each line of JSON to one of the page's parsers, and answers with a line. parsers_test.go compares that with Go's answer.

import { webcrypto } from "node:crypto";
import { createInterface } from "node:readline";
import { choose, messages } from "../player/cmaf.js";
import { fromBase64, skim } from "../player/link.js";
import { checkBase, identify, openManifest } from "../player/verify.js";

// The little that they need of a browser.
Object.assign(globalThis, { document: { querySelectorAll: () => [] } }, "crypto" in globalThis ? {} : { crypto: webcrypto });

/** @param {Uint8Array} bytes */
const toBase64 = (bytes) => Buffer.from(bytes).toString("base64");

/** @type {Record<string, (...args: string[]) => unknown>} */
const parsers = {
  link: (text) => toBase64(skim(text)?.key ?? new Uint8Array()),
  async segment(key, name, raw, base) {
    const manifest = await openManifest(await identify({ key: fromBase64(key), name }), fromBase64(raw)).catch(() => null);
    return manifest && { seq: manifest.seq, due: manifest.due, whole: await checkBase(manifest, fromBase64(base)).then(() => true, () => false) };
  },
  boxes(text) {
    const base = fromBase64(text);
    choose(base, base);
    return messages(base).map(({ data }) => toBase64(data));
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const [parser, ...args] = JSON.parse(line);
  console.log(JSON.stringify(await parsers[parser](...args.map((/** @type {string?} */ arg) => arg ?? ""))));
}
