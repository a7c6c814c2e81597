// Durable lists of records in IndexedDB: the browser's side of device.Storage.
//
// Records are numbered for ever upward, and a list's head says which numbers it holds. So a tab
// can tell from the head alone whether another tab has written, and a missing record shows.
// A Web Lock makes tabs take turns; the browser frees it if its holder dies, and sw.js ends a holder that is frozen.
// A list with a key encrypts each record, bound to its place.

const stores = ["heads", "records"];
const emptyHead = { first: 0, next: 0 };
const unsure = "maybe_saved"; // the program looks for this word in the failure of a write

const slowMs = 2000;
const slow = new Set(); // the waits that have lasted that long
let tellSlow = (_) => {};

/** Tells the listener, again and again, while the storage keeps this tab waiting, and once when it no longer does. */
export const onSlow = (listener) => (tellSlow = listener);

/** A new promise, for a wait that another tab can prolong. */
function waitFor(begin) {
  const timer = setInterval(() => (slow.add(timer), tellSlow(true)), slowMs);
  return new Promise(begin).finally(() => {
    clearInterval(timer);
    if (slow.delete(timer) && !slow.size) tellSlow(false);
  });
}

const result = (request) =>
  waitFor((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

const committed = (transaction) =>
  waitFor((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error ?? new Error("the write was aborted"));
  });

/** Chromium fails like this when a large record's file is gone or cut short. The record then counts as missing. */
const noneIfLost = (error) => (error.name === "NotReadableError" || error.message.includes("large IndexedDB value") ? [] : Promise.reject(error));

const utf8 = (text) => new TextEncoder().encode(text);
const nonceBytes = 12;
// Chromium gives a larger value a file of its own, whose folder it does not sync. Pieces stay in the database's own log.
const pieceBytes = 60_000;

/** Puts each encrypted record together again. Only its first piece has a nonce. */
function joinPieces(pieces) {
  const records = [];
  for (const { nonce, sealed } of pieces) {
    if (nonce) records.push({ nonce, parts: [] });
    records.at(-1)?.parts.push(new Uint8Array(sealed));
  }
  return records.map(({ nonce, parts }) => {
    const sealed = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
    let at = 0;
    for (const part of parts) {
      sealed.set(part, at);
      at += part.length;
    }
    return { nonce, sealed };
  });
}

/**
 * Returns the same bytes as a view of a large buffer, all of which is stored. Chromium keeps small values in files that all
 * databases share, where a deleted one can linger. One that is over 64 KiB when compressed gets a file of its own, which is deleted with it.
 */
function inOwnFile(record) {
  const padding = 40_000; // about as much as one call can fill
  const buffer = new Uint8Array(record.length + 2 * padding);
  buffer.set(record);
  for (let at = record.length; at < buffer.length; at += padding) crypto.getRandomValues(buffer.subarray(at, at + padding));
  return buffer.subarray(0, record.length);
}

/** Turns a passphrase into 32 bytes, slowly. */
export async function stretch(passphrase, salt, iterations) {
  const key = await crypto.subtle.importKey("raw", utf8(passphrase.normalize("NFKC")), "PBKDF2", false, ["deriveBits"]);
  return new Uint8Array(await crypto.subtle.deriveBits({ name: "PBKDF2", hash: "SHA-256", salt, iterations }, key, 256));
}

export async function openDatabase(name) {
  const request = indexedDB.open(name, 1);
  request.onupgradeneeded = () => stores.forEach((store) => request.result.createObjectStore(store));
  const database = await result(request);
  database.onversionchange = () => database.close(); // or erasing it would wait for every tab
  return {
    list: (listName, key) => new List(database, listName, key),
    erase: () => result(indexedDB.deleteDatabase(name)),
  };
}

class List {
  #database;
  #name;
  #key; // a promise, if the list is encrypted
  #head; // as this handle last saw it
  #release;

  constructor(database, name, key) {
    this.#database = database;
    this.#name = name;
    this.#key = key && crypto.subtle.importKey("raw", key, "AES-GCM", false, ["encrypt", "decrypt"]);
  }

  /** Waits for its turn. Resolves to {records, expected} if the list has changed, else to null. */
  async lock() {
    this.#release = await waitFor((granted, refused) => {
      navigator.locks.request(`${this.#database.name}/${this.#name}`, () => new Promise(granted)).catch(refused);
    });
    try {
      return await this.#readIfChanged();
    } catch (error) {
      this.unlock();
      throw error;
    }
  }

  unlock() {
    this.#release();
    // The vault opens a keyring for each use. A frozen tab could not close it when it is to be deleted.
    if (this.#name === "keyring") this.#database.close();
  }

  append(record) {
    return this.#write(record, this.#head.first);
  }

  replace(record) {
    return this.#write(record, this.#head.next);
  }

  async #readIfChanged() {
    const transaction = this.#database.transaction(stores);
    const head = await this.#readHead(transaction);
    if (this.#head && head.next === this.#head.next) return null;
    let records = await result(transaction.objectStore("records").getAll(this.#below(Infinity))).catch(noneIfLost);
    if (this.#key) records = (await Promise.all(joinPieces(records).map((record, i) => this.#decrypt(record, head.first + i)))).filter(Boolean);
    const expected = head.next - head.first;
    if (records.length === expected) this.#head = head;
    return { records, expected };
  }

  async #write(record, first) {
    const { next } = this.#head;
    const head = { first, next: next + 1 };
    this.#head = undefined; // after a failure of any kind, the next lock reads the list afresh
    const pieces = this.#key ? await this.#encrypt(record, next) : [this.#name === "keyring" ? inOwnFile(record) : record];
    // Without "strict", the browser reports success while the write is still in memory.
    const transaction = this.#database.transaction(stores, "readwrite", { durability: "strict" });
    try {
      const records = transaction.objectStore("records");
      pieces.forEach((piece, i) => records.add(piece, [this.#name, next, i]));
      records.delete(this.#below(first));
      transaction.objectStore("heads").put(head, this.#name);
    } catch (error) {
      transaction.abort(); // or the requests before the one that threw would be committed
      throw error;
    }
    try {
      await committed(transaction);
    } catch (error) {
      throw (await this.#wasRefused(error, next)) ? error : new Error(`${unsure}: ${error}`);
    }
    this.#head = head;
  }

  /**
   * A commit that fails may be in the browser's log, and come back when the database is next opened. Only one that the quota kept out
   * is known not to be. Chromium gives the same error when the disk fills during a commit, but then it closes the database.
   */
  async #wasRefused(error, next) {
    try {
      return error.name === "QuotaExceededError" && (await this.#readHead(this.#database.transaction(stores))).next === next;
    } catch {
      return false;
    }
  }

  async #readHead(transaction) {
    return (await result(transaction.objectStore("heads").get(this.#name))) ?? emptyHead;
  }

  async #encrypt(record, number) {
    const nonce = crypto.getRandomValues(new Uint8Array(nonceBytes));
    const sealed = await crypto.subtle.encrypt(this.#cipher(nonce, number), await this.#key, record);
    const piece = (_, i) => ({ nonce: i === 0 && nonce, sealed: sealed.slice(i * pieceBytes, (i + 1) * pieceBytes) });
    return Array.from({ length: Math.ceil(sealed.byteLength / pieceBytes) }, piece);
  }

  /** Resolves to undefined for a record that is damaged, which then counts as missing. */
  async #decrypt({ nonce, sealed }, number) {
    return crypto.subtle.decrypt(this.#cipher(nonce, number), await this.#key, sealed).then((plain) => new Uint8Array(plain), () => {});
  }

  #cipher(iv, number) {
    return { name: "AES-GCM", iv, additionalData: utf8(`${this.#name}/${number}`) };
  }

  #below(number) {
    return IDBKeyRange.bound([this.#name, -1], [this.#name, number], false, true);
  }
}
