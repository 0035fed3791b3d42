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
 * get rejects unless a whole answer of up to limit bytes comes. Only one with the status 200 or 206 is read.
 * @param {string} url
 * @param {number | Promise<number>} limit
 * @param {AbortController} request
 * @param {Record<string, string>} [headers]
 */
export async function get(url, limit, request, headers) {
  try {
    // The browser's own cache would write every segment to disk, and none is wanted twice.
    const { status, body } = await fetch(url, { signal: request.signal, cache: "no-store", headers });
    return { status, bytes: (status === 200 || status === 206) && body ? await readUpTo(body, await limit) : new Uint8Array() };
  } catch (error) {
    request.abort();
    throw error;
  }
}

/**
 * fetchObject calls ended once, and never before it returns. The status is 0 if no whole answer of up to limit bytes came.
 * @param {string} url
 * @param {number} limit
 * @param {(status: number, body: Uint8Array) => void} ended
 * @param {string} [range]
 * @returns {() => void} A way to give up.
 */
export function fetchObject(url, limit, ended, range) {
  const request = new AbortController();
  get(url, limit, request, range ? { range } : {}).then(({ status, bytes }) => ended(status, bytes), () => ended(0, new Uint8Array()));
  return () => request.abort();
}
