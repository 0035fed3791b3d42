// The browser's fetch, in the shape of Go's transport.Stack.

/**
 * @param {ReadableStream<Bytes>} body
 * @param {number} limit
 */
async function readUpTo(body, limit) {
  const reader = body.getReader(), whole = new Uint8Array(limit);
  for (let length = 0; ; ) {
    const { done, value } = await reader.read();
    if (done) return whole.subarray(0, length);
    whole.set(value, length); // which throws if there is too much
    length += value.length;
  }
}

/**
 * fetchObject calls ended once, and never before it returns. The status is 0 if no whole answer of up to limit bytes came.
 * @param {string} url
 * @param {number} limit
 * @param {(status: number, body: Uint8Array) => void} ended
 * @returns {() => void} A way to give up.
 */
export function fetchObject(url, limit, ended) {
  const request = new AbortController(), nothing = new Uint8Array();
  // The browser's own cache would write every segment to disk, and none is wanted twice.
  fetch(url, { signal: request.signal, credentials: "omit", cache: "no-store" })
    .then(async ({ status, body }) => ({ status, bytes: status === 200 && body ? await readUpTo(body, limit) : nothing }))
    .catch(() => (request.abort(), { status: 0, bytes: nothing }))
    .then(({ status, bytes }) => ended(status, bytes));
  return () => request.abort();
}
