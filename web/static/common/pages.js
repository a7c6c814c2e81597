// Numbered, encrypted pages in IndexedDB: the browser's side of ordered.Pages.
//
// A page is stored as its nonce and its ciphertext, which is bound to its number. A long one is cut into pieces,
// for the reason that database.js gives, and a piece of full length says that another follows.

import { result } from "./connection.js";

const nonceBytes = 12;
const pieceBytes = 60_000;
const damaged = new Uint8Array(); // which is no page

const keyOf = (number, piece) => (piece ? [number, piece] : number);

/** The second copy, which has the numbers from here on, lies beside the log. So the store of pages can be lost or put back with no harm. */
const secondCopy = 2 ** 51;
const everyNumber = () => IDBKeyRange.upperBound(Infinity);

/**
 * @param {IDBTransaction} transaction
 * @param {number} number of a page
 */
const storeOf = (transaction, number) => transaction.objectStore(number < secondCopy ? "pages" : "records");

const cipher = (iv, number) => ({ name: "AES-GCM", iv, additionalData: new TextEncoder().encode(`page ${number}`) });

/** @param {Uint8Array[]} parts */
export function joined(parts) {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  parts.reduce((at, part) => (whole.set(part, at), at + part.length), 0);
  return whole;
}

export class Pages {
  #database;
  #key;
  #release;
  /** Page 0 as this handle last saw it, so that it is decrypted only if another tab has written. */
  #head = { stored: undefined, page: null };
  /** How many pieces each long page has. A page is always read before it is replaced. */
  #pieces = new Map();

  /**
   * @param {import("./connection.js").Connection} database
   * @param {Uint8Array<ArrayBuffer>} key
   */
  constructor(database, key) {
    this.#database = database;
    this.#key = crypto.subtle.importKey("raw", key, "AES-GCM", false, ["encrypt", "decrypt"]);
  }

  /** Waits for its turn. Resolves to page 0, or to null if there are no pages. */
  async lock() {
    this.#release = await this.#database.takeTurn("pages");
    try {
      const stored = await this.#database.read(readHead);
      if (!same(stored, this.#head.stored)) this.#head = { stored, page: await this.#decrypt(stored, 0) };
      return this.#head.page;
    } catch (error) {
      this.unlock();
      throw error;
    }
  }

  unlock() {
    this.#release();
  }

  /** @param {number} number */
  async read(number) {
    return (await this.readEach(number))[0];
  }

  /**
   * Reads some pages in one transaction. One that does not exist is null.
   * @param {number[]} numbers
   */
  async readEach(...numbers) {
    const stored = await this.#database.read((transaction) => Promise.all(numbers.map((number) => readPieces(transaction, number))));
    return Promise.all(
      stored.map((pieces, i) => {
        this.#count(numbers[i], pieces.length);
        return pieces[0] === damaged ? null : this.#decrypt(pieces.length > 1 ? joined(pieces) : pieces[0], numbers[i]);
      }),
    );
  }

  /** @returns {Promise<number[]>} of all the pages */
  async numbers() {
    const keys = await this.#database.read((transaction) => Promise.all([0, secondCopy].map((first) => result(storeOf(transaction, first).getAllKeys(everyNumber())))));
    return keys.flat();
  }

  /** @param {Map<number, Uint8Array<ArrayBuffer> | null>} pages always page 0 among them; null deletes one */
  async write(pages) {
    const stored = new Map(await Promise.all([...pages].map(async ([number, page]) => /** @type {const} */ ([number, page ? await this.#encrypt(page, number) : []]))));
    const isAsItWas = async (transaction) => same(await readHead(transaction), this.#head.stored);
    await this.#database.write(isAsItWas, (transaction) => {
      for (const [number, pieces] of stored) {
        const store = storeOf(transaction, number);
        pieces.forEach((piece, i) => store.put(piece, keyOf(number, i)));
        for (let i = pieces.length; i < (this.#pieces.get(number) ?? 1); i++) store.delete(keyOf(number, i));
        if (!pieces.length) store.delete(IDBKeyRange.bound([number, 1], [number, Infinity])); // it may never have been read
      }
    });
    stored.forEach((pieces, number) => this.#count(number, pieces.length));
    this.#head = { stored: stored.get(0)[0], page: pages.get(0) };
  }

  #count(number, pieces) {
    if (pieces > 1) this.#pieces.set(number, pieces);
    else this.#pieces.delete(number);
  }

  async #encrypt(page, number) {
    const nonce = crypto.getRandomValues(new Uint8Array(nonceBytes));
    const whole = joined([nonce, new Uint8Array(await crypto.subtle.encrypt(cipher(nonce, number), await this.#key, page))]);
    if (whole.length < pieceBytes) return [whole];
    return Array.from({ length: Math.floor(whole.length / pieceBytes) + 1 }, (_, i) => whole.slice(i * pieceBytes, (i + 1) * pieceBytes));
  }

  async #decrypt(stored, number) {
    if (!stored) return null;
    const opening = crypto.subtle.decrypt(cipher(stored.subarray(0, nonceBytes), number), await this.#key, stored.subarray(nonceBytes));
    return opening.then((page) => new Uint8Array(page), () => damaged);
  }
}

const same = (a, b) => (a && b ? indexedDB.cmp(a, b) === 0 : a === b);

/**
 * @param {IDBTransaction} transaction
 * @param {number} number
 */
async function readPieces(transaction, number) {
  const pieces = [];
  do pieces.push((await result(storeOf(transaction, number).get(keyOf(number, pieces.length)))) ?? damaged);
  while (pieces.at(-1).length === pieceBytes);
  return pieces;
}

async function readHead(transaction) {
  const store = storeOf(transaction, 0);
  return (await result(store.get(0))) ?? ((await result(store.count(everyNumber()))) ? damaged : undefined);
}
