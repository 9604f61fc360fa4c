// Stores the successive transfers of one payment as the files 0.json, 1.json and so on of a directory. Each is written once,
// so all processes agree on it. In a database, use a table with a unique key of the payment and this index.
import { randomUUID } from "node:crypto";
import { closeSync, existsSync, fsyncSync, linkSync, mkdirSync, openSync, readFileSync, realpathSync, rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";

/** @typedef {import("./wallet.js").SignedTransfer} SignedTransfer */

/** @param {string} path */
function syncPath(path) {
  const descriptor = openSync(path, "r");
  try {
    fsyncSync(descriptor);
  } finally {
    closeSync(descriptor);
  }
}

/** @param {() => void} create */
function createUnlessPresent(create) {
  try {
    create();
  } catch (error) {
    if (/** @type {NodeJS.ErrnoException} */ (error).code !== "EEXIST") throw error;
  }
}

/**
 * @param {string} directory
 * @returns {number} the number of stored transfers. All but the last are proved to have expired.
 */
export function countTransfers(directory) {
  let count = 0;
  while (existsSync(join(directory, `${count}.json`))) count++;
  return count;
}

/**
 * Returns a stored transfer once it is durable. Its writer may have been killed before a sync.
 * @param {string} directory
 * @param {number} index
 * @returns {SignedTransfer}
 */
export function loadTransfer(directory, index) {
  const signed = JSON.parse(readFileSync(join(directory, `${index}.json`), "utf8"));
  syncPath(directory);
  syncPath(dirname(realpathSync(directory)));
  return signed;
}

/**
 * Stores signed at index unless another process was first, and returns the stored transfer.
 * @param {string} directory whose parent must exist
 * @param {number} index
 * @param {SignedTransfer} signed
 * @returns {SignedTransfer}
 */
export function storeTransfer(directory, index, signed) {
  createUnlessPresent(() => mkdirSync(directory));
  const temporaryPath = join(directory, `.${randomUUID()}`);
  try {
    writeFileSync(temporaryPath, JSON.stringify(signed));
    syncPath(temporaryPath);
    createUnlessPresent(() => linkSync(temporaryPath, join(directory, `${index}.json`)));
  } finally {
    rmSync(temporaryPath, { force: true });
  }
  return loadTransfer(directory, index);
}
