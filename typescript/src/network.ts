import {
  bytesToHex, computeHash, concatBytes, Domain, encodeString, encodeUnsigned, encodeVarint, isZero, parseHash, parseInteger, parseJson, parseList,
  parseObject, parseString, requireCondition,
} from "./encoding.js";
import { sumWeight } from "./proof/certificate.js";

export const DEFAULT_THRESHOLD_PERCENT = 33;
export const MAX_THRESHOLD_PERCENT = 66;
const DEFAULT_WINDOW_SECONDS = 60;
const DEFAULT_TRUST_PERIOD_SECONDS = 30 * 24 * 3600;
const REQUIRED_PARAMETERS = [["era_rounds", 4], ["window", 4], ["max_payload_bytes", 4], ["minimum_balance", 8], ["snapshot_interval", 8]] as const;
/** The chain id covers each with its index, unless it is 0, false or absent. */
const OPTIONAL_PARAMETERS = [
  "rules_version", "lock_minimum_balance", "transfer_fee", "expiry_window_seconds", "replay_capacity",
  "churn_percent", "churn_period_seconds", "trust_period_seconds",
] as const;
const GENESIS_FIELDS = [
  "format_version", "chain_name", "parameters", "accounts", "validators", "governance",
  "predecessor_chain_id", "predecessor_commit", "predecessor_seal_root", "salt", "created_at",
] as const;
const Tag = { salt: 0x40, predecessorCommit: 0x41, predecessorSealRoot: 0x42, governance: 0x43, operatorKey: 0x44, createdAt: 0x45 } as const;

export interface Validator {
  readonly key: Uint8Array;
  readonly weight: number;
}

/** The validators and parameters between two changes by governance. */
export interface Epoch {
  readonly hash: Uint8Array;
  readonly validators: readonly Validator[];
  readonly firstEra: number;
  readonly firstHeight: number;
  /** The time of the previous epoch's last block. */
  readonly startTimeMs: number;
  readonly isHalted: boolean;
  readonly fee: number;
  /** The lowest minimum_balance of this epoch and all earlier ones, which is the amount that locksMinimumBalance locks. */
  readonly lowestMinimumBalance: number;
  /** The lowest threshold of the transitions that lead here. No proof of this epoch reaches more. */
  readonly thresholdLimit: number;
  /** The encoded transition from the previous epoch. It is empty in the first. */
  readonly transition: Uint8Array;
}

/** What proofs are checked against: a trusted genesis, and the epochs that verified transitions derive from it. */
export interface Network {
  readonly chainId: Uint8Array;
  readonly predecessorChainId?: Uint8Array;
  readonly windowSeconds: number;
  readonly locksMinimumBalance: boolean;
  readonly createdAtMs: number;
  /** The time for which validators are trusted after they were last known to be current. */
  readonly trustPeriodMs: number;
  readonly epochs: [Epoch, ...Epoch[]];
  /** Set for a proof file that starts at an anchor. The elements of epochs below this index repeat the genesis, and prove no commit. */
  readonly firstEpochIndex?: number;
}

function encodeOptionalField(tag: number, ...parts: Uint8Array[]): Uint8Array {
  const value = concatBytes(...parts);
  return isZero(value) ? new Uint8Array() : concatBytes(Uint8Array.of(tag), value);
}

function encodeField(byteCount: number, name: string, value: unknown): Uint8Array {
  return encodeUnsigned(byteCount, parseInteger(name, value));
}

/** Returns the optional sections of the preimage of the chain id, up to the operator keys. */
function encodeOptionalSections(genesis: Partial<Record<(typeof GENESIS_FIELDS)[number], unknown>>): Uint8Array {
  const zeroHash = "00".repeat(32);
  const predecessor = parseObject("predecessor_commit", genesis.predecessor_commit ?? { height: 0, hash: zeroHash }, ["height", "hash"]);
  const governance = parseObject("governance", genesis.governance ?? {}, ["threshold", "keys"]);
  const keys = parseList("governance.keys", governance.keys ?? []).map((key) => parseHash("governance.keys", key));
  return concatBytes(
    encodeOptionalField(Tag.salt, parseHash("salt", genesis.salt ?? zeroHash)),
    encodeOptionalField(Tag.predecessorCommit, encodeField(8, "height", predecessor.height), parseHash("hash", predecessor.hash)),
    encodeOptionalField(Tag.predecessorSealRoot, parseHash("predecessor_seal_root", genesis.predecessor_seal_root ?? zeroHash)),
    encodeOptionalField(Tag.governance, encodeVarint(parseInteger("threshold", governance.threshold ?? 0)), encodeVarint(keys.length), ...keys),
  );
}

/** Parses the contents of a trusted genesis.json. A node that may choose the genesis can prove anything. */
export function parseGenesis(contents: string): Network {
  const genesis = parseObject("the genesis", parseJson("the genesis", contents), GENESIS_FIELDS);
  requireCondition(genesis.format_version === 1, "the format_version of the genesis is not 1");
  const parameters = parseObject("parameters", genesis.parameters, [...REQUIRED_PARAMETERS.map(([name]) => name), ...OPTIONAL_PARAMETERS]);
  const accounts = parseObject("accounts", genesis.accounts, ["count", "supply", "sha256"]);
  const validators = parseList("validators", genesis.validators).map((value) => {
    const { name, key, weight, operator_key } = parseObject("a validator", value, ["name", "key", "weight", "address", "operator_key"]);
    const operatorKey = parseHash("operator_key", operator_key ?? "00".repeat(32));
    return { name: parseString("name", name), key: parseHash("key", key), weight: parseInteger("weight", weight), operatorKey };
  });
  const getParameter = (name: keyof typeof parameters) => parseInteger(name, name === "lock_minimum_balance" ? Number(parameters[name] === true) : parameters[name] ?? 0);
  const createdAt = parseInteger("created_at", genesis.created_at ?? 0);
  const chainId = computeHash(
    Domain.chainId, encodeUnsigned(4, 1), encodeString(parseString("chain_name", genesis.chain_name)),
    ...REQUIRED_PARAMETERS.map(([name, byteCount]) => encodeUnsigned(byteCount, getParameter(name))),
    encodeField(8, "count", accounts.count), encodeField(8, "supply", accounts.supply), parseHash("sha256", accounts.sha256),
    encodeVarint(validators.length), ...validators.flatMap(({ name, key, weight }) => [encodeString(name), key, encodeUnsigned(8, weight)]),
    ...OPTIONAL_PARAMETERS.map((name, index) => encodeOptionalField(index, encodeUnsigned(8, getParameter(name)))),
    encodeOptionalSections(genesis),
    ...validators.flatMap(({ operatorKey }, index) => (isZero(operatorKey) ? [] : [Uint8Array.of(Tag.operatorKey), encodeUnsigned(2, index), operatorKey])),
    encodeOptionalField(Tag.createdAt, encodeUnsigned(4, createdAt)),
  );
  return {
    chainId,
    predecessorChainId: genesis.predecessor_chain_id === undefined ? undefined : parseHash("predecessor_chain_id", genesis.predecessor_chain_id),
    windowSeconds: getParameter("expiry_window_seconds") || DEFAULT_WINDOW_SECONDS,
    locksMinimumBalance: getParameter("lock_minimum_balance") === 1,
    createdAtMs: 1000 * createdAt,
    trustPeriodMs: 1000 * (getParameter("trust_period_seconds") || DEFAULT_TRUST_PERIOD_SECONDS),
    epochs: [{
      hash: computeHash(Domain.validatorSet, ...validators.flatMap(({ key, weight }) => [key, encodeUnsigned(8, weight)])),
      validators, firstEra: 0, firstHeight: 0, startTimeMs: 0, isHalted: false,
      fee: getParameter("transfer_fee"), lowestMinimumBalance: getParameter("minimum_balance"),
      thresholdLimit: MAX_THRESHOLD_PERCENT, transition: new Uint8Array(),
    }],
  };
}

/** Returns the last known epoch that begins at or before height. */
export function findEpoch(network: Network, height: number): Epoch {
  return network.epochs.findLast((epoch) => epoch.firstHeight <= height)!;
}

/** Returns the first known epoch that has not ended over a trust period ago. The keys of earlier ones may have leaked. */
export function findOldestTrusted(network: Network): Epoch {
  return network.epochs.findLast((epoch) => Date.now() - epoch.startTimeMs > network.trustPeriodMs) ?? network.epochs[0];
}

/**
 * Returns the height after the last epoch of which over a third of the weight has retired more than a trust period ago, or 0.
 * Those keys may have leaked, and together with Byzantine validators they could sign another commit of their epoch.
 */
export function findTrustedHeight(network: Network): number {
  const oldest = findOldestTrusted(network);
  const trustedIndex = network.epochs.indexOf(oldest) - Number(oldest.isHalted); // A halted epoch has no block.
  const keptKeys = new Set(network.epochs[trustedIndex]!.validators.map(({ key }) => bytesToHex(key)));
  const exposedIndex = network.epochs.slice(0, trustedIndex).findLastIndex(({ validators }) => (
    3n * sumWeight(validators.filter(({ key }) => !keptKeys.has(bytesToHex(key)))) > sumWeight(validators)));
  return network.epochs[exposedIndex + 1]!.firstHeight;
}

export function parseThreshold(value: unknown): number {
  const percent = parseInteger("the threshold", value ?? DEFAULT_THRESHOLD_PERCENT);
  requireCondition(percent >= 1 && percent <= MAX_THRESHOLD_PERCENT, `the threshold is ${percent}%, expected 1 to ${MAX_THRESHOLD_PERCENT}`);
  return percent;
}
