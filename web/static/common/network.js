// One request to one node, which may be lying: it gets no cookie, cannot redirect, and cannot
// answer without end.

/** Resolves to the response's body. */
export async function post(url, body, maxBytes, signal) {
  const headers = { "Content-Type": "application/json" };
  const response = await fetch(url, { method: "POST", headers, body, signal, credentials: "omit", redirect: "error" });
  if (!response.ok) throw new Error(`${url} answered ${response.status}`);
  const chunks = [];
  const reader = response.body.getReader();
  for (let size = 0; size <= maxBytes; ) {
    const { done, value } = await reader.read();
    if (done) return new Uint8Array(await new Blob(chunks).arrayBuffer());
    chunks.push(value);
    size += value.length;
  }
  await reader.cancel();
  throw new Error(`${url} answered with more than ${maxBytes} bytes`);
}
