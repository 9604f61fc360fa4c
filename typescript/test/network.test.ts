// Pays, streams deposits and verifies on a devnet, in Node.js and in Chromium, while nodes lie and are killed.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { build } from "esbuild";
import { chromium } from "playwright-core";

import { DirectoryStore } from "../src/directory-store.js";
import { concatBytes, encodeUnsigned } from "../src/encoding.js";
import {
  ListAccountTransfersResponseSchema, ReadBlocksResponseSchema, ReadDepositsResponseSchema, SubmitStreamResponseSchema, type TaggedResultSchema,
} from "../src/generated/bulrush/v1/bulrush_pb.js";
import {
  Client, createSigner, type DepositPage, type FinalResult, formatAddress, type Network, parseGenesis, parseKeyFile, type PaymentStore, type Position, type Signer,
  VerificationError, verifyProofFile,
} from "../src/index.js";
import { Devnet, waitUntil } from "./devnet.js";
import type { PageInput, payAndVerify } from "./page.js";

const devnet = new Devnet();
let network: Network;
let payer: Signer;
let client: Client;

class MemoryStore implements PaymentStore {
  readonly records: string[] = [];

  loadRecord() {
    return Promise.resolve(this.records.at(-1));
  }

  compareAndSwap(expected: string | undefined, next: string) {
    if (this.records.at(-1) === expected) this.records.push(next);
    return Promise.resolve(this.records.at(-1)!);
  }
}

async function createAccount(): Promise<{ signer: Signer; address: string }> {
  const signer = await createSigner(crypto.getRandomValues(new Uint8Array(32)));
  return { signer, address: formatAddress(network, signer.publicKey) };
}

/** Returns a client whose calls of one method get the body that change returns, unless that is undefined. */
function createDeceivedClient(method: string, change: (body: Uint8Array) => Uint8Array | undefined) {
  const deceived = {
    changedCount: 0,
    client: new Client({ network, nodes: devnet.nodeUrls, fetch: async (url, options) => {
      const response = await fetch(url, options);
      if (!(url as string).endsWith(method) || !response.ok) return response;
      const body = new Uint8Array(await response.arrayBuffer());
      const changed = change(body);
      if (changed) deceived.changedCount++;
      return new Response(Uint8Array.from(changed ?? body), { headers: { "Content-Type": response.headers.get("Content-Type")! } });
    } }),
  };
  return deceived;
}

function encodeBatchResponse(result: MessageInitShape<typeof TaggedResultSchema>): Uint8Array {
  const message = toBinary(SubmitStreamResponseSchema, create(SubmitStreamResponseSchema, { results: [result] }));
  return concatBytes(encodeUnsigned(5, message.length), message);
}

before(async () => {
  await Promise.all([devnet.startNodes(), devnet.installPackage()]);
  network = parseGenesis(readFileSync(devnet.manifest.genesis_file, "utf8"));
  payer = await parseKeyFile(readFileSync(devnet.manifest.accounts[0]!.key_file, "utf8"));
  client = new Client({ network, nodes: devnet.nodeUrls });
});

after(() => devnet.stopProcesses());

test("six processes with one key make two equal payments, whose records and receipts the executable reads", async () => {
  const [{ address }, { genesis_file, accounts }] = [await createAccount(), devnet.manifest];
  const outputs = await Promise.all(["a", "b", "a", "b", "a", "b"].map((name) => (
    devnet.runProgram(process.execPath, "pay.js", genesis_file, accounts[0]!.key_file, name, address, "1234", "invoice é", ...devnet.nodeUrls))));
  const ids = outputs.map((output) => (JSON.parse(output) as { id: string }).id);
  assert.equal(new Set(ids).size, 2);
  assert.equal((await client.getAccount(address)).balance, 2 * 1234);
  assert.equal((await devnet.runCommand("resolve", "a/0.json", "--node", devnet.nodeUrls[0]!)).id, ids[0]);
  writeFileSync(join(devnet.directory, "receipt.json"), await client.fetchProofFile(ids[0]!));
  assert.equal((await devnet.runCommand("verify", "receipt.json")).reference, "invoice é");
});

test("no false result ends a payment or permits a second transfer", async () => {
  await Promise.all([
    { status: "expired" }, { status: "refused", reason: "invalid_signature" }, { status: "final", outcome: 2, height: 1n }, { status: "final", outcome: 1, height: 2n ** 60n },
  ].map(async (result) => {
    const [{ address }, store] = [await createAccount(), new MemoryStore()];
    const deceived = createDeceivedClient("SubmitBatch", () => (deceived.changedCount % 3 < 2 ? encodeBatchResponse(result) : undefined));
    for (let runCount = 0; runCount < 2; runCount++, deceived.changedCount++) {
      assert.equal((await deceived.client.sendPayment(payer, store, { recipient: address, amount: 1000, expiresInSeconds: 20 })).status, "final");
    }
    assert.deepEqual([deceived.changedCount, store.records.length, (await client.getAccount(address)).balance], [6, 1, 1000]);
  }));
});

test("a false expiry of an ordered transfer that is sealed ends as unknown", async () => {
  const [{ address }, store] = [await createAccount(), new MemoryStore()];
  const payment = { recipient: address, amount: 1000, expiresInSeconds: 1 };
  await waitUntil(async () => (await client.sendPayment(payer, store, payment)).status === "final");
  const [recordCount, sealedMs] = [store.records.length, Date.now() + 2000];
  await waitUntil(async () => (await client.getAccount(address)).timeMs > sealedMs);
  const deceived = createDeceivedClient("SubmitBatch", () => encodeBatchResponse({ status: "expired" }));
  const result = await deceived.client.sendPayment(payer, store, payment, 300);
  assert.match(result.status === "unknown" ? result.reason : result.status, /expiry without a proof/);
  assert.equal(store.records.length, recordCount);
});

test("concurrent runs after a proved expiry share one successor", async () => {
  const [sender, recipient, directory] = [await createAccount(), await createAccount(), join(devnet.directory, "expired")];
  const sendPayment = (expiresInSeconds?: number) => client.sendPayment(sender.signer, new DirectoryStore(directory), { recipient: recipient.address, amount: 1000, expiresInSeconds });
  assert.equal((await sendPayment(1)).status, "expired");
  assert.equal((await client.getAccount(sender.address)).exists, false);
  await client.sendPayment(payer, new MemoryStore(), { recipient: sender.address, amount: 9000 });
  const results = await Promise.all([sendPayment(), sendPayment(), sendPayment()]);
  assert.equal(new Set(results.map(({ status, id }) => `${status} ${id}`)).size, 1);
  assert.deepEqual(readdirSync(directory).sort(), ["0.json", "1.json"]);
  const { balance, spendableBalance } = await client.getAccount(sender.address);
  assert.deepEqual([balance, spendableBalance], [9000 - 1001, 9000 - 1001 - network.epochs[0].lowestMinimumBalance]);
});

test("no node can hide or forge a deposit, and a reference arrives unchanged", async () => {
  const [{ address }, reference] = [await createAccount(), "\ufeff\0\"😀"];
  const paid = await client.sendPayment(payer, new MemoryStore(), { recipient: address, amount: 1000, reference });
  assert.ok(paid.status === "final");
  const manyAddresses = Array<string>(101).fill(address);
  const changeHistory = (isHidden: boolean) => (body: Uint8Array) => {
    const page = fromBinary(ListAccountTransfersResponseSchema, body);
    if (isHidden) page.entries = [];
    else page.entries[0]!.entry!.transfer!.amount++;
    return toBinary(ListAccountTransfersResponseSchema, page);
  };
  const changeBlock = (isHidden: boolean) => (body: Uint8Array) => {
    const page = fromBinary(ReadBlocksResponseSchema, body);
    if (isHidden) page.blocks[0]!.packedTransfers = new Uint8Array();
    else page.blocks[0]!.packedTransfers[32]! ^= 1;
    return toBinary(ReadBlocksResponseSchema, page);
  };
  const changeSelection = (body: Uint8Array) => {
    const page = fromBinary(ReadDepositsResponseSchema, body);
    page.entries[0]!.entry!.transfer!.amount++;
    return toBinary(ReadDepositsResponseSchema, page);
  };
  // Only the archive serves histories, so blocks replace its false ones. The last of the five nodes that is asked for blocks is honest.
  for (const { method, change, changeCount, ...options } of [
    ...[true, false].map((isHidden) => ({ method: "ListAccountTransfers", change: changeHistory(isHidden), changeCount: 1, addresses: [address] })),
    ...[true, false].map((isHidden) => ({ method: "ReadBlocks", change: changeBlock(isHidden), changeCount: 4, addresses: manyAddresses })),
    { method: "ReadDeposits", change: changeSelection, changeCount: 4, addresses: [address], skipCompleteness: true },
    { method: "ReadBlocks", change: changeBlock(true), changeCount: 0, addresses: [address] },
  ]) {
    const deceived = createDeceivedClient(method, (body) => (deceived.changedCount < 4 ? change(body) : undefined));
    const { deposits }: DepositPage = (await deceived.client.streamDeposits({ ...options, from: paid }).next()).value;
    assert.deepEqual([deposits.map((deposit) => [deposit.id, deposit.amount, deposit.reference]), deceived.changedCount], [[[paid.id, 1000, reference]], changeCount]);
  }
});

test("a position or a time of an exported chain is refused on its successor", async () => {
  const { address } = await createAccount();
  const paid = await client.sendPayment(payer, new MemoryStore(), { recipient: address, amount: 1000 });
  assert.ok(paid.status === "final");
  // The chain id does not cover the predecessor.
  const successor = { ...network, predecessorChainId: new Uint8Array(32).fill(7) };
  const readPage = async (trusted: Network, from?: Position): Promise<DepositPage> => (
    (await new Client({ network: trusted, nodes: devnet.nodeUrls }).streamDeposits({ addresses: [address], from }).next()).value);
  const { next } = await readPage(successor);
  const stored = JSON.parse(JSON.stringify({ ...next, height: paid.height })) as Position;
  assert.equal((await readPage(successor, stored)).deposits[0]?.id, paid.id);
  await assert.rejects(readPage(network, { ...stored, chainId: "07".repeat(32) }), /from.chainId is 0707/);
  await assert.rejects(readPage(successor, { height: paid.height + 1, index: 0 }), /may be of the exported chain/);

  await devnet.runCommand("statement", address, "--since", "2020-01-01", "--node", devnet.manifest.archive.api_url, "--out", "early.json");
  const contents = readFileSync(join(devnet.directory, "early.json"), "utf8");
  await verifyProofFile(network, contents);
  await verifyProofFile({ ...successor, createdAtMs: Date.UTC(2019, 0) }, contents);
  await assert.rejects(verifyProofFile(successor, contents), /before the genesis/);
});

test("the deposit service credits each payment once while it and validators are killed, as the statement confirms", async () => {
  const addresses = [(await createAccount()).address, (await createAccount()).address];
  const [statePath, expected] = [join(devnet.directory, "credits.json"), new Map<string, number>()];
  const readCredits = () => new Map(existsSync(statePath) ? (JSON.parse(readFileSync(statePath, "utf8")) as { credits: [string, number][] }).credits : []);
  for (const validatorIndex of [1, 2]) {
    const service = devnet.startProcess(process.execPath, ["deposit-service.js", devnet.manifest.genesis_file, statePath, addresses.join(), ...devnet.nodeUrls]);
    const payments = Promise.all(Array.from({ length: 400 }, async (_, index) => {
      const payment = { recipient: addresses[index % 2]!, amount: 1000 + index, reference: `customer ${index % 7}` };
      expected.set(payment.reference, (expected.get(payment.reference) ?? 0) + payment.amount);
      await new Promise((resolve) => setTimeout(resolve, 2 * index));
      assert.equal((await client.sendPayment(payer, new MemoryStore(), payment)).status, "final");
    }));
    const earlierCredits = String([...readCredits()]);
    await devnet.runWithoutValidator(validatorIndex, async () => {
      await waitUntil(() => String([...readCredits()]) !== earlierCredits);
      assert.ok(service.kill("SIGKILL"));
      await payments;
    });
  }
  devnet.startProcess(process.execPath, ["deposit-service.js", devnet.manifest.genesis_file, statePath, addresses.join(), ...devnet.nodeUrls]);
  const sumValues = (credits: Map<string, number>) => [...credits.values()].reduce((sum, amount) => sum + amount, 0);
  await waitUntil(() => sumValues(readCredits()) >= sumValues(expected));
  assert.deepEqual(readCredits(), expected);

  await devnet.runCommand("statement", addresses[0]!, "--node", devnet.manifest.archive.api_url, "--out", "statement.json");
  const file = JSON.parse(readFileSync(join(devnet.directory, "statement.json"), "utf8")) as { entries: unknown[] };
  const statement = await verifyProofFile(network, JSON.stringify(file));
  assert.ok(statement.status === "balance");
  assert.deepEqual([statement.opening?.balance, statement.entries.length, statement.closing.balance], [0, 400, 2 * 200 * 1199]);
  await assert.rejects(verifyProofFile(network, JSON.stringify({ ...file, entries: file.entries.slice(1) })), /399 entries, expected 400/);
});

test("a page of another origin pays once and verifies, directly and through nginx, as does the executable", async (context) => {
  const [proxyUrl, { address: recipient }] = [await devnet.startProxy(), await createAccount()];
  cpSync(new URL("page.js", import.meta.url), join(devnet.directory, "page.js"));
  const { outputFiles } = await build({ entryPoints: [join(devnet.directory, "page.js")], bundle: true, write: false, platform: "browser" });
  const server = createServer((_, response) => response.end("<!doctype html><title>shop</title>")).listen(0, "127.0.0.1");
  await once(server, "listening");
  const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(), args: ["--disable-quic"] });
  context.after(() => Promise.all([browser.close(), once(server.close(), "close")]));
  const page = await browser.newPage();
  const keyPath = devnet.manifest.accounts[1]!.key_file;
  const runPage = async (nodes: string[]) => {
    await page.goto(`http://localhost:${(server.address() as AddressInfo).port}/`);
    await page.addScriptTag({ content: outputFiles[0]!.text });
    const input: PageInput = { genesis: readFileSync(devnet.manifest.genesis_file, "utf8"), keyFile: readFileSync(keyPath, "utf8"), nodes, recipient };
    return page.evaluate((input) => (globalThis as unknown as { payAndVerify: typeof payAndVerify }).payAndVerify(input), input);
  };
  const outputs = [await runPage([proxyUrl]), await devnet.runWithoutValidator(3, () => runPage(devnet.nodeUrls))];
  for (const { result, verified, deposits, account } of outputs) {
    const ids = [result, verified, ...deposits].map((value) => ("id" in value ? value.id : undefined));
    assert.deepEqual([ids, result.outcome, result.reference, account.balance], [Array(3).fill(outputs[0]!.result.id), "applied", "<b>é", 5000]);
  }
  writeFileSync(join(devnet.directory, "payroll.csv"), `address,amount\n${`${recipient},1000\n`.repeat(500)}`);
  assert.equal((await devnet.runCommand("pay", "--node", proxyUrl, "--key", keyPath, "--csv", "payroll.csv", "--out", "results.csv")).applied, 500);
});

test("payments, receipts and statements are verified across changes of the validators and the fee", async () => {
  const [{ address }, archiveUrl, genesis] = [await createAccount(), devnet.manifest.archive.api_url, readFileSync(devnet.manifest.genesis_file, "utf8")];
  const payWithNewClient = (maxFee?: number) => (
    new Client({ network: parseGenesis(genesis), nodes: devnet.nodeUrls }).sendPayment(payer, new MemoryStore(), { recipient: address, amount: 1000, maxFee }));
  const results = [await payWithNewClient()];
  for (const [index, action] of [["--set-parameter", "transfer_fee=7"], ["--remove", "validator-3"]].entries()) {
    const changePath = `change-${index}.json`;
    await devnet.runCommand("governance", "propose", "--node", archiveUrl, "--out", changePath, "--allow-heavy-validator", ...action);
    for (const keyIndex of [0, 1]) await devnet.runCommand("governance", "sign", changePath, "--key", `devnet/governance/governance-${keyIndex}.key`);
    await devnet.runCommand("governance", "submit", changePath, "--node", devnet.nodeUrls[0]!);
    await waitUntil(async () => (await client.getAccount(address)).exists && network.epochs.length === index + 2);
    // Just after the first change, a node can still prove the old fee.
    results.push(await payWithNewClient(index === 0 ? 9 : undefined));
  }
  assert.deepEqual(results.map((result) => result.status === "final" && result.fee), [1, 7, 7]);

  const receipt = await client.fetchProofFile(results[2]!.id);
  writeFileSync(join(devnet.directory, "later-receipt.json"), receipt);
  assert.equal((await devnet.runCommand("verify", "later-receipt.json")).fee, 7);
  const { transitions, ...fields } = JSON.parse(receipt) as { transitions: [string, string] };
  for (const changed of [[], [transitions[0]], [transitions[1]], [transitions[0], transitions[0]], [transitions[0].replace(/^(.{60})../, "$1ff"), transitions[1]]]) {
    await assert.rejects(verifyProofFile(parseGenesis(genesis), JSON.stringify({ ...fields, transitions: changed })), VerificationError);
  }
  const since = new Date((results[0] as FinalResult).timeMs).toISOString();
  await devnet.runCommand("statement", formatAddress(network, payer.publicKey), "--node", archiveUrl, "--since", since, "--out", "fees.json");
  const pinned = parseGenesis(genesis);
  const statement = await verifyProofFile(pinned, readFileSync(join(devnet.directory, "fees.json"), "utf8"));
  assert.equal(pinned.epochs.length, 1, "a file has added its transitions to the caller's network");
  assert.deepEqual(statement.status === "balance" && statement.entries.map((entry) => entry.balanceChange), [-1001, -1007, -1007]);
});
