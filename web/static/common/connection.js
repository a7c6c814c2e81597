// A tab's connection to one IndexedDB database. A browser may close it at any time, as iOS does in the background, and it is then opened again.

/** By the database's version. Moving to a higher one shuts out the tabs of older releases for good. */
const storesOf = { 1: ["heads", "records"], 2: ["heads", "records", "pages"] };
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

export const result = (request) =>
  waitFor((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

const committed = (transaction) =>
  waitFor((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error ?? new Error("the write was aborted"));
  });

export class Connection {
  #name;
  #version;
  #stores;
  /** @type {Promise<IDBDatabase> | undefined} */
  #opening;
  #existed = false;
  #erased = false;

  /**
   * @param {string} name
   * @param {1 | 2} version
   */
  constructor(name, version) {
    this.#name = name;
    this.#version = version;
    this.#stores = storesOf[version];
  }

  /** Only the first opening creates the database. One that has been erased since must not look like a wallet with no records. */
  open() {
    return (this.#opening ??= this.#connect().catch((error) => {
      this.#opening = undefined;
      throw error;
    }));
  }

  /** @returns {Promise<IDBDatabase>} */
  async #connect() {
    if (this.#erased) throw new Error("another tab has erased or upgraded the database");
    const request = indexedDB.open(this.#name, this.#version);
    request.onupgradeneeded = () => {
      if (this.#existed) return request.transaction.abort();
      for (const store of this.#stores) if (!request.result.objectStoreNames.contains(store)) request.result.createObjectStore(store);
    };
    const database = await result(request);
    this.#existed = true;
    database.onversionchange = () => {
      this.#erased = true;
      database.close(); // or erasing it would wait for every tab
    };
    return database;
  }

  /** Transactions that have begun still finish. The next use opens it again. */
  close(opening = this.#opening) {
    if (opening === this.#opening) this.#opening = undefined;
    opening?.then((database) => database.close(), () => {});
  }

  /**
   * Waits until no other tab has this turn. The browser ends a turn if its holder dies, and the service worker ends a holder that is frozen.
   * @param {string} turn
   * @returns {Promise<() => void>} a function that ends the turn
   */
  takeTurn(turn) {
    return waitFor((granted, refused) => navigator.locks.request(`${this.#name}/${turn}`, () => new Promise(granted)).catch(refused));
  }

  /**
   * Tries once more on a new connection, since browsers report a lost one in many ways.
   * @template T
   * @param {(transaction: IDBTransaction) => Promise<T>} look
   */
  async read(look) {
    const opening = this.open();
    try {
      return await look((await opening).transaction(this.#stores));
    } catch {
      this.close(opening);
      return look((await this.open()).transaction(this.#stores));
    }
  }

  /**
   * Resolves once the change is durable.
   * @param {(transaction: IDBTransaction) => Promise<boolean>} isAsItWas whether the records are still those that the change was made for
   * @param {(transaction: IDBTransaction) => void} change
   */
  async write(isAsItWas, change) {
    // Without "strict", the browser reports success while the write is still in memory.
    const begin = async () => (await this.open()).transaction(this.#stores, "readwrite", { durability: "strict" });
    const transaction = await begin().catch(async (error) => ((await this.read(isAsItWas)) ? begin() : Promise.reject(error)));
    try {
      change(transaction);
    } catch (error) {
      transaction.abort(); // or the requests before the one that threw would be committed
      throw error;
    }
    try {
      await committed(transaction);
    } catch (error) {
      // A commit that fails may be in the browser's log, and come back when the database is next opened. Only one that the quota kept out
      // is known not to be. Chromium gives the same error when the disk fills during a commit, but then it closes the connection.
      const wasRefused = async () => error.name === "QuotaExceededError" && isAsItWas(transaction.db.transaction(this.#stores));
      throw (await wasRefused().catch(() => false)) ? error : new Error(`${unsure}: ${error}`);
    }
  }
}
