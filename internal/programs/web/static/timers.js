// A browser runs a hidden page's timers once a second at best, which would make
// this viewer a useless parent. A worker's timers are left alone. So this file
// is loaded twice: the page's copy hands every timeout to the worker's.

if (globalThis.document) {
  const worker = new Worker(import.meta.url, { type: "module" });
  const pending = new Map();
  let last = 0;
  globalThis.setTimeout = (callback, ms = 0) => {
    pending.set(++last, callback);
    worker.postMessage([last, ms]);
    return last;
  };
  globalThis.clearTimeout = (id) => pending.delete(id);
  worker.onmessage = ({ data: id }) => {
    const callback = pending.get(id);
    pending.delete(id);
    callback?.();
  };
} else {
  onmessage = ({ data: [id, ms] }) => setTimeout(() => postMessage(id), ms);
}
