import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { spawn } from "node:child_process";
import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import process from "node:process";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath, URL } from "node:url";

import { formatAddress, parseAddress } from "./address.js";
import { computeHash, encodeUnsigned } from "./encoding.js";
import { computeTransferId, parseGenesis } from "./proof.js";
import { countTransfers } from "./store.js";

/**
 * @typedef {import("./wallet.js").Transfer} Transfer
 * @typedef {(transfer: Transfer) => object | undefined} Behavior returns the result of a submission; undefined closes its connection
 */

const SCRIPT_PATH = fileURLToPath(new URL("transfer.js", import.meta.url));
const GENESIS = JSON.parse(readFileSync(new URL("../../internal/payments/proof/testdata/genesis.json", import.meta.url), "utf8"));
const ZERO_HASH = Buffer.alloc(32);
const START_TIME = 1_000_000;

function generateKey() {
  const { privateKey } = generateKeyPairSync("ed25519");
  const { d = "", x = "" } = privateKey.export({ format: "jwk" });
  return { privateKey, public_key: Buffer.from(x, "base64url").toString("hex"), seed: Buffer.from(d, "base64url").toString("hex") };
}

/** A chain of one validator with valid proofs, and the files of a payer. */
class Fixture {
  validator = generateKey();
  genesis = { ...GENESIS, validators: [{ name: "v0", key: this.validator.public_key, weight: 1 }] };
  network = parseGenesis(this.genesis);
  recipient = formatAddress(this.network.chainId, Buffer.alloc(32, 3));
  directory = mkdtempSync(join(tmpdir(), "transfer-"));
  time = START_TIME;
  /** @type {Set<string>} */
  orderedIds = new Set();
  /** @type {string[]} */
  submittedIds = [];

  /** @param {import("node:test").TestContext} context */
  constructor(context) {
    this.context = context;
    context.after(() => rmSync(this.directory, { recursive: true }));
    writeFileSync(join(this.directory, "genesis.json"), JSON.stringify(this.genesis));
    writeFileSync(join(this.directory, "payer.key"), JSON.stringify(generateKey()));
  }

  /** @param {Transfer} transfer */
  computeId(transfer) {
    return computeTransferId(this.network, { ...transfer, recipient: parseAddress(this.network.chainId, transfer.recipient).toString("hex") }).toString("hex");
  }

  /** @type {Behavior} */
  orderTransfer = (transfer) => {
    if (transfer.expires_at > this.time) this.orderedIds.add(this.computeId(transfer));
    return { status: this.orderedIds.has(this.computeId(transfer)) ? "final" : "expired" };
  };

  /** Returns the range of an empty seal. It ends at the chain's time if nothing is ordered, and is otherwise before every expiry. */
  encodeSealedRange() {
    return Buffer.concat([Buffer.alloc(40), encodeUnsigned(8, BigInt(this.orderedIds.size > 0 ? START_TIME : this.time + 1)), ZERO_HASH]);
  }

  /** @param {Buffer} orderedId the only transfer of the certified block */
  buildCommitChain(orderedId = ZERO_HASH) {
    const { chainId } = this.network;
    /** @param {Buffer} leaf */
    const computeRoot = (leaf) => computeHash(0x82, encodeUnsigned(4, 1n), leaf);
    const commit = Buffer.concat([
      encodeUnsigned(8, 1n), Buffer.alloc(64), computeRoot(computeHash(0x80, orderedId, Buffer.of(1))), encodeUnsigned(4, 0x80000001n), Buffer.alloc(40),
      encodeUnsigned(8, BigInt(1000 * this.time)), Buffer.alloc(104), computeRoot(computeHash(0x83, chainId, this.encodeSealedRange())),
    ]);
    const body = Buffer.concat([Buffer.alloc(44), Buffer.of(1, 0), Buffer.alloc(96), computeHash(0x08, commit)]);
    const unitId = computeHash(0x04, computeHash(0x03, chainId, body), Buffer.alloc(38));
    const signature = sign(null, Buffer.of(0x05, ...unitId), this.validator.privateKey);
    return { certificate: Buffer.concat([commit, Buffer.of(1, 0), body, Buffer.alloc(35), signature]).toString("base64") };
  }

  /**
   * @param {Behavior} behavior
   * @returns {Promise<string>} the URL
   */
  async startNode(behavior = this.orderTransfer) {
    const server = createServer(async (request, response) => {
      const { id, transfers } = JSON.parse(await text(request));
      delete transfers?.[0].signature;
      const method = basename(String(request.url));
      if (method === "Submit") {
        this.submittedIds.push(this.computeId(transfers[0]));
        const result = behavior(transfers[0]);
        if (result) response.end(JSON.stringify({ results: [result] }));
        else response.destroy();
        return;
      }
      const absence = Buffer.concat([this.encodeSealedRange(), Buffer.alloc(5), encodeUnsigned(4, 1n), Buffer.of(0)]).toString("base64");
      response.end(JSON.stringify({
        commit_chain: this.buildCommitChain(this.orderedIds.has(id) ? Buffer.from(id, "hex") : undefined),
        entry: { entry: { outcome: "applied" }, height: "1", index: 0, path: [] }, proofs: [{ height: "1", absence }],
      }));
    });
    this.context.after(() => server.close());
    await once(server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  }

  /**
   * @param {string[]} nodeUrls
   * @param {string[]} extraArguments
   */
  async runPayment(nodeUrls, ...extraArguments) {
    const child = spawn(process.execPath, [
      SCRIPT_PATH, ...nodeUrls.flatMap((nodeUrl) => ["--node", nodeUrl]), "--genesis", "genesis.json", "--key", "payer.key",
      "--to", this.recipient, "--amount", "5", "--payment-directory", "payment", ...extraArguments,
    ], { cwd: this.directory });
    const [output, errorOutput, [exitStatus]] = await Promise.all([text(child.stdout), text(child.stderr), once(child, "exit")]);
    return { ...JSON.parse(output || "{}"), errorOutput, exitStatus };
  }
}

test("equal payments of one key each arrive, and runs with one directory pay once", async (context) => {
  const fixture = new Fixture(context);
  const nodeUrls = [await fixture.startNode()];
  const results = await Promise.all(["a", "a", "a", "b", "c"].map((name) => fixture.runPayment(nodeUrls, "--payment-directory", name)));
  assert.deepEqual([results.map((result) => result.exitStatus), fixture.orderedIds.size], [[0, 0, 0, 0, 0], 3]);
});

test("the same transfer passes a closed connection, a refusal and false results", async (context) => {
  const fixture = new Fixture(context);
  const behaviors = [
    () => undefined, () => ({ status: "refused", reason: "invalid_signature" }), () => ({ status: "final" }), () => ({ status: "expired" }), undefined,
  ];
  const { status, id } = await fixture.runPayment(await Promise.all(behaviors.map((behavior) => fixture.startNode(behavior))));
  assert.deepEqual([status, fixture.submittedIds], ["final", behaviors.map(() => id)]);
});

test("a false expiry of an ordered transfer permits no second one", async (context) => {
  const fixture = new Fixture(context);
  const hostileUrl = await fixture.startNode((transfer) => ({ ...fixture.orderTransfer(transfer), status: "expired" }));
  for (let runCount = 0; runCount < 2; runCount++) {
    const { status, errorOutput } = await fixture.runPayment([hostileUrl], "--timeout", "1");
    assert.equal(status, "unknown");
    assert.match(errorOutput, /does not cover the transfer/);
    fixture.time += 100;
  }
  assert.deepEqual([(await fixture.runPayment([await fixture.startNode()])).status, fixture.orderedIds.size], ["final", 1]);
});

test("concurrent runs after a proved expiry share one successor", async (context) => {
  const fixture = new Fixture(context);
  const stalledUrl = await fixture.startNode((transfer) => {
    fixture.time += 100;
    return fixture.orderTransfer(transfer);
  });
  assert.equal((await fixture.runPayment([stalledUrl])).status, "expired");
  // The mock's seal covers the first transfer only while nothing is ordered, so all runs must prove the expiry first.
  const heldUrl = await fixture.startNode((transfer) => ({ status: transfer.expires_at > fixture.time ? "unknown" : "expired" }));
  await Promise.all([1, 2, 3, 4].map(() => fixture.runPayment([heldUrl], "--timeout", "1")));
  assert.equal((await fixture.runPayment([await fixture.startNode()])).exitStatus, 0);
  assert.deepEqual([new Set(fixture.submittedIds).size, countTransfers(join(fixture.directory, "payment"))], [2, 2]);
});

test("a directory is never used for another payment or chain", async (context) => {
  const [fixture, successor] = [new Fixture(context), new Fixture(context)];
  const nodeUrls = [await fixture.startNode()];
  await fixture.runPayment(nodeUrls);
  assert.match((await fixture.runPayment(nodeUrls, "--amount", "6")).errorOutput, /holds another payment/);
  const repeated = await successor.runPayment(
    [await successor.startNode()], "--key", join(fixture.directory, "payer.key"), "--payment-directory", join(fixture.directory, "payment"));
  assert.match(repeated.errorOutput, /another chain/);
  assert.deepEqual([fixture.submittedIds.length, successor.submittedIds], [1, []]);
});

test("invalid input is refused before anything is stored", async (context) => {
  const fixture = new Fixture(context);
  const nodeUrls = [await fixture.startNode()];
  writeFileSync(join(fixture.directory, "damaged.key"), '{"seed": secret}');
  for (const [flag, value, message] of /** @type {[string, string, RegExp][]} */ ([
    ["--to", "03".repeat(32), /no valid Bech32m/], ["--to", formatAddress(ZERO_HASH, ZERO_HASH), /has the prefix/], ["--amount", "0", /from 1/],
    ["--reference", "é".repeat(17), /32 bytes/], ["--expires-in", "61", /1 to 60/], ["--key", "damaged.key", /^--key damaged.key is not valid JSON\n$/],
  ])) {
    assert.match((await fixture.runPayment(nodeUrls, flag, value)).errorOutput, message);
  }
  assert.ok(!existsSync(join(fixture.directory, "payment")));
});

test("every changed character of an address is refused", () => {
  const address = formatAddress(ZERO_HASH, Buffer.alloc(32, 3));
  for (const [index, original] of [...address].entries()) {
    for (const character of "0123456789abcdefghijklmnopqrstuvwxyz".replace(original, "")) {
      assert.throws(() => parseAddress(ZERO_HASH, address.slice(0, index) + character + address.slice(index + 1)));
    }
  }
});
