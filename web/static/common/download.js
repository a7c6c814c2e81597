// Fetches the wallet's program so that a line which drops loses little of it.
//
// The whole file compresses best, so a download begins with that, and keeps each piece of it as it arrives.
// After a break it goes on with the same pieces, which the site also has as files of their own.

/**
 * @typedef {object} Program
 * @property {string} hash its SHA-256, in base 64
 * @property {number} bytes
 * @property {number} pieceBytes
 */

/** So long with no byte is taken for a break. */
const stallMs = 30_000;
/** A download that ends within this time is left to the browser's own cache. */
const quickMs = 15_000;
/** How many pieces are asked for at once, so that a far line stays busy. More would share a short spell of signal, and none finish. */
const ahead = 2;
/** How long to wait after each break in a row that brought no piece. The download then fails. */
const restsMs = [500, 2000];

/** @param {URL | string} site */
const shelfOf = (site) => `tallyline ${site} download`;

/**
 * Deletes the pieces, once the program is kept whole or has turned out wrong.
 * @param {URL | string} site
 */
export const forgetDownload = (site) => caches.delete(shelfOf(site));

/**
 * Yields a file's bytes as they arrive.
 * @param {URL} url
 * @returns {AsyncGenerator<Uint8Array<ArrayBuffer>>}
 */
async function* arriving(url) {
  const line = new AbortController();
  const watch = () => setTimeout(() => line.abort(new Error(`${url} has stalled`)), stallMs);
  let timer = watch();
  try {
    const response = await fetch(url, { cache: "no-cache", signal: line.signal });
    if (!response.ok) throw new Error(`${url} answered ${response.status}`);
    for (let reader = response.body.getReader(), bytes; (bytes = (await reader.read()).value); timer = watch()) {
      clearTimeout(timer);
      yield bytes;
    }
  } finally {
    clearTimeout(timer);
    line.abort();
  }
}

/**
 * Yields the bytes of the program from the start of one of its pieces on.
 * @param {URL | string} site
 * @param {Program} program
 * @param {number} first
 */
async function* arrivingFrom(site, program, first) {
  if (first === 0) return yield* arriving(new URL("wallet.wasm", site));
  const count = Math.ceil(program.bytes / program.pieceBytes);
  const asked = [];
  const ask = async (/** @type {number} */ n) => {
    const parts = [];
    for await (const bytes of arriving(new URL(`pieces/${n}.wasm`, site))) parts.push(bytes);
    return parts;
  };
  for (let n = first; n < count; n++) {
    for (let next = n + asked.length; next < count && asked.length < ahead; next++) {
      asked.push(ask(next));
      asked.at(-1).catch(() => {}); // it is awaited in its turn, unless an earlier one has failed
    }
    yield* await asked.shift();
  }
}

/**
 * Returns the program, from the pieces that are kept and then from the site. It fails unless all of it has the right hash.
 * @param {URL | string} site
 * @param {Program} program
 * @param {(bytes: number) => void} tell is told how much of it the device has
 */
export async function download(site, program, tell = () => {}) {
  const { hash, pieceBytes } = program;
  const shelf = await caches.open(shelfOf(site)).catch(() => undefined); // with no room, a break loses everything
  const key = (/** @type {number} */ n) => new URL(`pieces/${n}.wasm?${encodeURIComponent(hash)}`, site);
  const whole = new Uint8Array(program.bytes);
  const saving = [];
  let saved = 0; // pieces
  let have = 0;
  let arrived = 0; // pieces
  for (let piece; (piece = await shelf?.match(key(arrived)).then((found) => found?.arrayBuffer()).catch(() => {})); arrived++) {
    if (piece.byteLength !== Math.min(pieceBytes, whole.length - have)) break;
    whole.set(new Uint8Array(piece), have);
    have += piece.byteLength;
  }
  saved = arrived;
  // Pieces take room that the wallet may need, so none is written while the line is quick and unbroken.
  let saves = false;
  const save = () => {
    for (saves = true; saved < arrived; saved++) saving.push(shelf?.put(key(saved), new Response(whole.subarray(saved * pieceBytes, (saved + 1) * pieceBytes))).catch(() => {}));
  };
  const slow = setTimeout(save, quickMs);
  for (let inVain = 0; have < whole.length; have = arrived * pieceBytes) {
    const before = arrived;
    try {
      for await (const bytes of arrivingFrom(site, program, arrived)) {
        whole.set(bytes.subarray(0, whole.length - have), have);
        tell((have = Math.min(have + bytes.length, whole.length)));
        arrived = have === whole.length ? Math.ceil(have / pieceBytes) : Math.floor(have / pieceBytes);
        if (saves) save();
      }
      break;
    } catch (error) {
      save();
      if (arrived > before) inVain = 0;
      if (inVain === restsMs.length) throw error;
      await new Promise((resolve) => setTimeout(resolve, restsMs[inVain++]));
    }
  }
  clearTimeout(slow);
  await Promise.all(saving);
  if (btoa(String.fromCharCode(...new Uint8Array(await crypto.subtle.digest("SHA-256", whole)))) !== hash) {
    await forgetDownload(site);
    throw new Error("the program that arrived is not this release's");
  }
  return whole;
}
