// The script of a page that visit_test.go serves to any browser. It visits a tracker as the peer would, and posts what became of it.

import { CLOSED, CONTROL } from "../player/pipes.js";
import { sleep } from "../player/timers.js";
import { reserve, Visit } from "../player/visit.js";

const query = new URLSearchParams(location.search), url = query.get("url") ?? "", direct = query.get("direct") ?? "";
/** @type {{ Direct: boolean, Waited: number, Echoes: number[] }} */
const notes = { Direct: false, Waited: 0, Echoes: [] };

// call returns a pipe, and a function that waits for its next message, which is nothing once it has closed.
function call() {
  /** @type {TransformStream<Bytes | undefined, Bytes | undefined>} */
  const { readable, writable } = new TransformStream(), reader = readable.getReader(), writer = writable.getWriter();
  const pipe = new Visit(url, direct, (kind, message) => {
    if (kind === CONTROL) writer.write(/** @type {Bytes} */ (message));
    if (kind === CLOSED) writer.write(undefined);
  }, notes);
  return { pipe, next: async () => (await reader.read()).value };
}

let { pipe, next } = call(), challenge = await next();
if (!challenge) {
  notes.Waited = await reserve(url, direct, notes);
  await sleep(notes.Waited);
  new Visit(url, direct, () => {}).close(); // another player in the page, which must not take this one's turn
  ({ pipe, next } = call());
  challenge = await next();
}
notes.Direct = pipe.isDirect;
const send = (/** @type {Bytes} */ message) => pipe.send(CONTROL, message);
send(new Uint8Array(await (await fetch("/prove", { method: "POST", body: challenge })).arrayBuffer()));
for (const [i, length] of query.getAll("say").entries()) {
  if (i > 0) await sleep(Number(query.get("pause")));
  send(new Uint8Array(Number(length)).fill(1));
  notes.Echoes.push((await next())?.length ?? 0);
}
pipe.close();
await fetch("/notes", { method: "POST", body: JSON.stringify(notes) });
