// One request to one node, which may be lying: it gets no cookie, and cannot redirect.
// Any header of our own would cost a round trip, for a preflight.

/** Resolves to a reader of the response's body. */
export async function post(url, body, signal) {
  const response = await fetch(url, { method: "POST", body, signal, credentials: "omit", redirect: "error" });
  if (!response.ok) throw new Error(`${url} answered ${response.status}`);
  return response.body.getReader();
}

/** Connects to a node with an empty call, so that a later one finds the connection open. */
export const greet = (node) => post(`${node.replace(/\/$/, "")}/v1/call`, new Uint8Array());

/** Resolves to whether the app's own site can be reached. It is not on a node, so it shows that there is signal. */
export const siteAnswers = () =>
  fetch(import.meta.url, { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(5000) }).then(() => true, () => false);
