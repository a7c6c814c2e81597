// Durable lists of records in IndexedDB: the browser's side of device.Storage.
//
// Records are numbered for ever upward, and a list's head says which numbers it holds. So a tab
// can tell from the head alone whether another tab has written, and a missing record shows.
// A list with a key encrypts each record, bound to its place.
//
// Each write to the device's log also leaves a trace in the store of pages: the number of the next record. A log that is behind that has been put back.

import { Connection, result } from "./connection.js";
import { joined, Pages } from "./pages.js";

const emptyHead = { first: 0, next: 0 };
const deviceLog = "device";

/**
 * A trace has its number twice, so that one which is damaged stops no wallet.
 * @param {number[] | undefined} trace
 */
const numberIn = (trace) => (trace?.[0] === -trace?.[1] ? trace[0] : 0);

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
  return records.map(({ nonce, parts }) => ({ nonce, sealed: joined(parts) }));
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

/**
 * @param {string} name
 * @param {1 | 2} version only version 2 has pages
 */
export async function openDatabase(name, version = 1) {
  const database = new Connection(name, version);
  await database.open();
  return {
    list: (listName, key) => new List(database, listName, key),
    pages: (key) => new Pages(database, key),
    keepOnly: (...kept) => dropLists(database, (list) => !kept.some((name) => (name.endsWith("/") ? list.startsWith(name) : list === name))),
    drop: (prefix) => dropLists(database, (list) => list.startsWith(prefix)),
    erase: () => result(indexedDB.deleteDatabase(name)),
  };
}

/**
 * Deletes some lists, which no tab may be using.
 * @param {Connection} database
 * @param {(list: string) => boolean} isUnwanted
 */
async function dropLists(database, isUnwanted) {
  const lists = (await database.read((transaction) => result(transaction.objectStore("heads").getAllKeys()))).filter(isUnwanted);
  if (!lists.length) return;
  await database.write(async () => true, (transaction) => {
    for (const list of lists) {
      transaction.objectStore("heads").delete(list);
      transaction.objectStore("records").delete(IDBKeyRange.bound([list, -1], [list, Infinity]));
    }
  });
}

class List {
  #database;
  #name;
  #key; // a promise, if the list is encrypted
  #head; // as this handle last saw it
  #seenIn; // the connection on which it did; by the next, the database may be another wallet's
  #release;
  /** Whether the list was behind its trace when it was last read. */
  wasPutBack = false;

  constructor(database, name, key) {
    this.#database = database;
    this.#name = name;
    this.#key = key && crypto.subtle.importKey("raw", key, "AES-GCM", false, ["encrypt", "decrypt"]);
  }

  /** Waits for its turn. Resolves to {records, expected} if the list has changed, else to null. */
  async lock() {
    this.#release = await this.#database.takeTurn(this.#name);
    try {
      return await this.#database.read((transaction) => this.#readIfChanged(transaction));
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

  async #readIfChanged(transaction) {
    if (transaction.db !== this.#seenIn) this.#head = undefined;
    this.#seenIn = transaction.db;
    const head = await this.#readHead(transaction);
    if (this.#head && head.next === this.#head.next) return null;
    this.wasPutBack = this.#name === deviceLog && numberIn(await result(transaction.objectStore("pages").get(deviceLog))) > head.next;
    let records = await result(transaction.objectStore("records").getAll(this.#below(Infinity))).catch(noneIfLost);
    if (head === emptyHead && (this.wasPutBack || records.length)) return { records: [], expected: records.length || 1 }; // it must not pass for a new list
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
    const isAsItWas = async (transaction) => (await this.#readHead(transaction)).next === next;
    await this.#database.write(isAsItWas, (transaction) => {
      const records = transaction.objectStore("records");
      pieces.forEach((piece, i) => records.add(piece, [this.#name, next, i]));
      records.delete(this.#below(first));
      transaction.objectStore("heads").put(head, this.#name);
      if (this.#name === deviceLog) transaction.objectStore("pages").put([head.next, -head.next], deviceLog);
    });
    this.#head = head;
  }

  /** A list of one record can do without its head. The log cannot, since it may have lost later records too. */
  async #readHead(transaction) {
    const head = await result(transaction.objectStore("heads").get(this.#name));
    if (head || this.#name === deviceLog) return head ?? emptyHead;
    const keys = await result(transaction.objectStore("records").getAllKeys(this.#below(Infinity)));
    const first = keys[0]?.[1];
    return keys.length && keys.at(-1)[1] === first ? { first, next: first + 1 } : emptyHead;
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
