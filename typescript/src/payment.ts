// A payment, and the record that lets any number of runs make it once.
import { parseAddress } from "./address.js";
import { isUsableKey } from "./ed25519.js";
import { bytesToHex, equalBytes, parseHash, parseInteger, parseJson, parseObject, requireCondition, VerificationError } from "./encoding.js";
import { type Network, parseThreshold } from "./network.js";
import { encodeReference, formatTransfer, parseSignedTransfer, type SignedTransfer, summarizeTransfer, verifyTransferSignature } from "./transfer.js";

const RECORD_VERSION = 1;

export interface Payment {
  /** A Bech32m address. */
  readonly recipient: string;
  /** An integer from 1 to 2^53 - 1. The sender pays the fee in addition. */
  readonly amount: number;
  /** Up to 32 bytes of UTF-8 text for the recipient. It is public. */
  readonly reference?: string;
  /** From 1 to the network's window, and half of that by default. */
  readonly expiresInSeconds?: number;
  /** The highest fee that the sender accepts. By default it is the current fee, so a transfer expires if that rises meanwhile. */
  readonly maxFee?: number;
}

/**
 * Holds the record of one payment, in a database row for instance, for every process that may make that payment.
 * A record is the text of a payment file of `bulrush transfer`. Keep it for as long as a caller may repeat the payment.
 */
export interface PaymentStore {
  /** Returns the record, which must be durable, or undefined. */
  loadRecord(): Promise<string | undefined>;
  /** Atomically stores next if the record equals expected. In either case, it returns the record that the store then holds, which must be durable. */
  compareAndSwap(expected: string | undefined, next: string): Promise<string>;
}

/** The fields that all transfers of a payment share. */
export type PaymentTerms = Pick<SignedTransfer, "sender" | "recipient" | "amount" | "reference">;

export interface PaymentRecord {
  readonly signed: SignedTransfer;
  /** The lowest threshold at which a result of the transfer counts. */
  readonly thresholdPercent: number;
}

export function parsePayment(network: Network, sender: Uint8Array, { recipient, amount, reference = "", expiresInSeconds = 1, maxFee = 0 }: Payment): PaymentTerms {
  const terms = { sender, recipient: parseAddress(network, recipient), amount: parseInteger("amount", amount), reference };
  requireCondition(isUsableKey(terms.recipient), "no key has the recipient's address");
  requireCondition(amount > 0, "amount is 0, expected at least 1");
  requireCondition(expiresInSeconds >= 1 && expiresInSeconds <= network.windowSeconds, `expiresInSeconds is ${expiresInSeconds}, expected 1 to ${network.windowSeconds}`);
  parseInteger("maxFee", maxFee);
  encodeReference(reference);
  return terms;
}

export function encodeRecord(network: Network, { signed, thresholdPercent }: PaymentRecord): string {
  const transfer = { ...formatTransfer(signed), signature: bytesToHex(signed.signature) };
  return `${JSON.stringify({ version: RECORD_VERSION, chain_id: bytesToHex(network.chainId), threshold_percent: thresholdPercent, transfer })}\n`;
}

/** Refuses a record that is damaged, of another chain, or of another payment than terms. */
export async function decodeRecord(network: Network, text: string, terms: PaymentTerms): Promise<PaymentRecord> {
  const fields = parseObject("the payment record", parseJson("the payment record", text), ["version", "chain_id", "threshold_percent", "transfer"]);
  requireCondition(fields.version === RECORD_VERSION, `the version of the payment record is not ${RECORD_VERSION}`);
  requireCondition(equalBytes(parseHash("chain_id", fields.chain_id), network.chainId), "the stored transfer is for another chain, where it may be final");
  const signed = parseSignedTransfer(fields.transfer);
  await verifyTransferSignature(network.chainId, signed);
  const isSamePayment = equalBytes(signed.sender, terms.sender) && equalBytes(signed.recipient, terms.recipient)
    && signed.amount === terms.amount && signed.reference === terms.reference;
  if (!isSamePayment) throw new VerificationError(`the store holds another payment: ${JSON.stringify(summarizeTransfer(network, signed))}`);
  return { signed, thresholdPercent: parseThreshold(fields.threshold_percent) };
}
