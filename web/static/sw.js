// Keeps a whole release of the app on the device, so that it opens with no network.
//
// An update never strands a device: a release is fetched into a cache of its own, each file
// checked against its hash, and is used only if all of it arrived. The old release serves until
// then, and until its last tab closes or the member asks for the new one.

const release = { id: "", files: {} }; // filled in by web.New

const cachePrefix = `tallyline ${registration.scope} `;
const cacheName = cachePrefix + release.id;

async function install() {
  const requests = Object.entries(release.files).map(
    ([path, integrity]) => new Request(path, { integrity, cache: "no-cache" }),
  );
  await (await caches.open(cacheName)).addAll(requests); // all or nothing
}

async function activate() {
  const old = (await caches.keys()).filter((name) => name.startsWith(cachePrefix) && name !== cacheName);
  await Promise.all(old.map((name) => caches.delete(name)));
  await clients.claim();
}

let mending;

/** Browsers do not sync their caches, so a power cut can lose files of a release that is in use. They are fetched again. */
function mend(event) {
  const isOurs = Object.keys(release.files).some((path) => new URL(path, location.href).pathname === new URL(event.request.url).pathname);
  if (isOurs) event.waitUntil((mending ??= install().catch(() => {}).finally(() => (mending = undefined))));
}

async function answer(event) {
  const { request, clientId } = event;
  // The console is never kept, so it must not be given an older release's share of the common files.
  // Firefox never answers clients.get() about a worker that is still loading, so the asker is picked from the list.
  const asker = (await clients.matchAll({ type: "all" })).find(({ id }) => id === clientId)?.url.slice(registration.scope.length) ?? "";
  const forConsole = asker.startsWith("console/") || asker === "common/worker.js?console";
  if (forConsole) return fetch(request);
  const kept = await caches.match(request, { cacheName, ignoreSearch: true, ignoreVary: true });
  if (!kept) mend(event);
  return kept || fetch(request);
}

addEventListener("install", (event) => event.waitUntil(install()));
addEventListener("activate", (event) => event.waitUntil(activate()));
addEventListener("message", () => skipWaiting());
addEventListener("fetch", (event) => {
  if (event.request.method === "GET") event.respondWith(answer(event));
});
