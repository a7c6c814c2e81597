// One request to one node, which may be lying: it gets no cookie, and cannot redirect.
// Any header of our own would cost a round trip, for a preflight.

/** Resolves to a reader of the response's body. */
export async function post(url, body, signal) {
  const response = await fetch(url, { method: "POST", body, signal, credentials: "omit", redirect: "error" });
  if (!response.ok) throw new Error(`${url} answered ${response.status}`);
  return response.body.getReader();
}

/** Begins a handshake with a node. An empty call would keep the connection busy for a round trip more. */
export const greet = (node) => document.head.append(Object.assign(document.createElement("link"), { rel: "preconnect", href: node, crossOrigin: "anonymous" }));

/** Resolves to the handovers that the site has now. Those of a release that the device keeps may be older. */
export const newestHandovers = async () =>
  (await fetch(new URL("../handovers.txt?newest", import.meta.url), { cache: "no-cache", signal: AbortSignal.timeout(30_000) })).text();

/** Resolves to whether the app's own site can be reached. It is not on a node, so it shows that there is signal. */
export const siteAnswers = () =>
  fetch(import.meta.url, { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(5000) }).then(() => true, () => false);
