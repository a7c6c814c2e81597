// Keeps a whole release of the app on the device, so that it opens with no network.
//
// An update never strands a device: a release is fetched into a cache of its own, each file
// checked against its hash, and is used only if all of it arrived. The old release serves until
// then, and until its last tab closes or the member asks for the new one.

import { download, forgetDownload } from "../static/common/download.js";

const cachePrefix = `tallyline ${registration.scope} `;
export const cacheName = cachePrefix + release.id;

/** Fetches the files that the cache lacks, so that each try goes on from the last. */
async function install() {
  const cache = await caches.open(cacheName);
  const lacks = async (/** @type {string} */ path) => !(await cache.match(path, { ignoreVary: true }));
  const small = Object.entries(release.files).filter(([path]) => path !== "wallet.wasm");
  const fetched = await Promise.allSettled(small.map(async ([path, integrity]) => (await lacks(path)) && cache.add(new Request(path, { integrity, cache: "no-cache" }))));
  for (const one of fetched) if (one.status === "rejected") throw one.reason;
  if (await lacks("wallet.wasm")) {
    await cache.put("wallet.wasm", new Response(await download(registration.scope, release.program), { headers: { "Content-Type": "application/wasm" } }));
  }
  await forgetDownload(registration.scope);
  if (!(await isWhole())) throw new Error("the cache was deleted meanwhile");
}

async function isWhole() {
  const kept = (await (await caches.open(cacheName)).keys()).map(({ url }) => url);
  return Object.keys(release.files).every((path) => kept.includes(new URL(path, location.href).href));
}

async function activate() {
  const old = (await caches.keys()).filter((name) => name.startsWith(cachePrefix) && name !== cacheName);
  // One of them may be a later release's, which tidies up in its turn.
  if (!registration.installing && !registration.waiting) await Promise.all(old.map((name) => caches.delete(name)));
  await clients.claim();
}

let mending;

/** Browsers do not sync their caches, so a power cut can lose files of a release that is in use. They are fetched again. */
const mend = () => (mending ??= install().then(() => true, () => false).finally(() => (mending = undefined)));

const isOurs = (url) => Object.keys(release.files).some((path) => new URL(path, location.href).pathname === new URL(url).pathname);

/**
 * Returns the name of the wallet that a tab shows, if it shows one.
 * @param {string} url
 */
export function walletOf(url) {
  const isWallet = ["", "index.html"].some((page) => url.split(/[?#]/)[0] === registration.scope + page);
  return isWallet ? (new URL(url).searchParams.get("wallet") ?? "main") : undefined;
}

/**
 * A phone may freeze a tab that is out of view while it has its turn at the wallet's storage. Taking the turn from it
 * would let it write when it thaws. So it is loaded afresh, which to the storage is the same as a crash.
 */
async function clearWayFor(asker) {
  for (const tab of await clients.matchAll({ type: "window" })) {
    if (tab.id === asker.id || tab.visibilityState === "visible" || walletOf(tab.url) !== walletOf(asker.url)) continue;
    tab.navigate(tab.url.split("#")[0]).catch(() => {}); // it may have closed
  }
}

async function obey({ data, source, ports }) {
  if (data === "take over") await skipWaiting();
  if (data === "is it kept") ports[0].postMessage((await isWhole().catch(() => false)) || (await mend()));
  if (data === "clear the way") await clearWayFor(source);
}

async function answer(event) {
  const { request, clientId } = event;
  // The console is never kept, so it must not be given an older release's share of the common files.
  // Firefox never answers clients.get() about a worker that is still loading, so the asker is picked from the list.
  const asker = (await clients.matchAll({ type: "all" })).find(({ id }) => id === clientId)?.url.slice(registration.scope.length) ?? "";
  const forConsole = asker.startsWith("console/") || asker === "common/worker.js?console";
  if (forConsole) return fetch(request);
  const kept = await caches.match(request, { cacheName, ignoreSearch: true, ignoreVary: true });
  if (!kept && isOurs(request.url)) event.waitUntil(mend());
  return kept || fetch(request);
}

addEventListener("install", (event) => event.waitUntil(install()));
addEventListener("activate", (event) => event.waitUntil(activate()));
addEventListener("message", (event) => /** @type {any} */ (event).waitUntil(obey(event)));
addEventListener("fetch", (event) => {
  if (event.request.method === "GET" && !event.request.url.endsWith("/handovers.txt?newest")) event.respondWith(answer(event));
});
