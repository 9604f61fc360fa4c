// Makes one payment at most once, however many processes run or repeat it with one --payment-directory.
// Any number of payments can share a key. The exit status is 0 only if funds moved. Repeat the run until the status is final.
import console from "node:console";
import { readFileSync } from "node:fs";
import process from "node:process";
import { parseArgs } from "node:util";

import { parseAddress } from "./address.js";
import { readJsonFile, requireCondition } from "./encoding.js";
import { computeTransferId, parseGenesis } from "./proof.js";
import { countTransfers, loadTransfer, storeTransfer } from "./store.js";
import { readBlockTime, signTransfer, submitTransfer } from "./wallet.js";

const USAGE = "usage: node transfer.js --node URL [--node URL]... --genesis FILE --key FILE --to ADDRESS --amount N "
  + "--payment-directory DIRECTORY [--reference TEXT] [--expires-in SECONDS] [--timeout SECONDS]";

/**
 * @param {string} name
 * @param {string} text
 * @param {number} maximum
 * @returns {number}
 */
function parsePositiveInteger(name, text, maximum = Number.MAX_SAFE_INTEGER) {
  requireCondition(/^\d+$/.test(text) && BigInt(text) >= 1n && BigInt(text) <= maximum, `${name} is ${text}, expected an integer from 1 to ${maximum}`);
  return Number(text);
}

/**
 * @param {string} keyPath
 * @returns {{public_key: string, seed: string}}
 */
function readKeyFile(keyPath) {
  const text = readFileSync(keyPath, "utf8").trimStart();
  try {
    return JSON.parse(text);
  } catch {
    // The message of the parser can quote the seed.
    throw new Error(`--key ${keyPath} is not valid JSON`);
  }
}

/** @returns {Promise<boolean>} whether funds moved */
async function runPayment() {
  const text = /** @type {const} */ ({ type: "string" });
  const { values: flags } = parseArgs({ options: {
    node: { type: "string", multiple: true }, genesis: text, key: text, to: text, amount: text,
    "payment-directory": text, reference: text, "expires-in": text, timeout: text,
  } });
  const { node: nodeUrls, "payment-directory": directory, reference = "", timeout = "45" } = flags;
  requireCondition(nodeUrls && directory && flags.genesis && flags.key && flags.to && flags.amount, USAGE);
  const network = parseGenesis(/** @type {import("./proof.js").Genesis} */ (readJsonFile(flags.genesis)));
  const key = readKeyFile(flags.key);
  const recipient = parseAddress(network.chainId, flags.to).toString("hex");
  const payment = { sender: key.public_key, recipient, amount: parsePositiveInteger("--amount", flags.amount), reference };
  const expiresIn = parsePositiveInteger("--expires-in", flags["expires-in"] ?? String(network.windowSeconds >> 1), network.windowSeconds);
  const deadlineMs = Date.now() + 1000 * parsePositiveInteger("--timeout", timeout);

  /** @param {import("./wallet.js").SignedTransfer} signed */
  const submitStored = async (signed) => {
    const isSamePayment = Object.entries(payment).every(([name, value]) => signed.transfer[/** @type {keyof payment} */ (name)] === value);
    requireCondition(isSamePayment, `${directory} holds another payment`);
    return { id: computeTransferId(network, signed.transfer).toString("hex"), ...await submitTransfer(network, nodeUrls, signed, deadlineMs) };
  };
  const storedCount = countTransfers(directory);
  let result = storedCount > 0 ? await submitStored(loadTransfer(directory, storedCount - 1)) : undefined;
  // Only a proved expiry permits another transfer, and only the stored one is sent.
  if (result === undefined || result.status === "expired") {
    const signed = signTransfer(network, key.seed, payment, await readBlockTime(network, nodeUrls) + expiresIn);
    result = await submitStored(storeTransfer(directory, storedCount, signed));
  }
  console.log(JSON.stringify(result));
  return result.outcome === "applied";
}

try {
  process.exitCode = (await runPayment()) ? 0 : 1;
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
