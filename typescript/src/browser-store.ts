// The PaymentStore for browsers.
import type { PaymentStore } from "./payment.js";

const DATABASE_NAME = "bulrush";
const TABLE_NAME = "payments";

function waitForRequest<Value>(request: IDBRequest<Value>): Promise<Value> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error!);
  });
}

/**
 * Stores the record of the payment with one name in IndexedDB, which all tabs of an origin share.
 * Call navigator.storage.persist(), or the browser may evict the record, and a repeated call then pays again.
 */
export class IndexedDbStore implements PaymentStore {
  constructor(private readonly paymentName: string) {}

  loadRecord(): Promise<string | undefined> {
    return this.#updateRecord((current) => current);
  }

  async compareAndSwap(expected: string | undefined, next: string): Promise<string> {
    const stored = await this.#updateRecord((current) => (current === expected ? next : current));
    if (stored === undefined) throw new Error(`the record of the payment ${JSON.stringify(this.paymentName)} was deleted`);
    return stored;
  }

  /** Replaces the record by the result of update in one transaction, and returns that once it is durable. */
  async #updateRecord(update: (current: string | undefined) => string | undefined): Promise<string | undefined> {
    const opening = indexedDB.open(DATABASE_NAME);
    opening.onupgradeneeded = () => opening.result.createObjectStore(TABLE_NAME);
    const database = await waitForRequest(opening);
    const transaction = database.transaction(TABLE_NAME, "readwrite", { durability: "strict" });
    database.close(); // That takes effect after the transaction.
    const table = transaction.objectStore(TABLE_NAME);
    const current = await waitForRequest(table.get(this.paymentName) as IDBRequest<string | undefined>);
    const next = update(current);
    if (next !== current) table.put(next, this.paymentName);
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error!);
    });
    return next;
  }
}
