// Payments that wait unsigned. The tests count payments, and wait for no real time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { formatAddress } from "../src/address.js";
import { Client } from "../src/client.js";
import { MIN_WINDOW_SIZE, PaymentWindow } from "../src/payment-window.js";
import { connectNodes, current, serveTransitions, signers } from "./services.js";

test("turns are granted in order, and the window follows the recent results", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const [window, order, endFunctions] = [new PaymentWindow(30_000), [] as number[], [] as (() => void)[]];
  for (let index = 0; index < 2000; index++) void window.waitForTurn(90_000).then((endTurn) => [order.push(index), endFunctions.push(endTurn)]);
  const expectTurnCount = async (count: number) => {
    await setImmediate();
    assert.deepEqual(order, [...Array(count).keys()]);
  };
  await expectTurnCount(MIN_WINDOW_SIZE);
  for (let index = 0; index < 2; index++) endFunctions[0]!();
  await expectTurnCount(MIN_WINDOW_SIZE + 1);
  for (let index = 0; index < 1000; index++) window.recordResult();
  await expectTurnCount(1001);
  nowMs = 10_000;
  endFunctions[1]!();
  await expectTurnCount(1001);
  const late = assert.rejects(window.waitForTurn(20_000), /nothing was sent/);
  context.mock.timers.tick(30_000);
  await late;
  await expectTurnCount(1001 + MIN_WINDOW_SIZE);
});

test("a client signs only the payments of its window, and those with an expiry of their own", async () => {
  const commitChain = await current.certifyCommit({ height: 100, timeMs: Date.now() });
  const client = new Client(connectNodes({ ...serveTransitions(current), getTransferParameters: () => ({ commitChain, fee: 0n }) }));
  let signCount = 0;
  let failSigner!: (error: Error) => void;
  const signature = new Promise<Uint8Array>((_, reject) => { failSigner = reject; });
  const signer = {
    publicKey: signers[0].publicKey,
    sign: () => {
      signCount++;
      return signature;
    },
  };
  const store = { loadRecord: () => Promise.resolve(undefined), compareAndSwap: () => Promise.reject(new Error("nothing is signed")) };
  const payment = { recipient: formatAddress(client.network, signers[1].publicKey), amount: 1 };
  const calls = [...Array<typeof payment>(MIN_WINDOW_SIZE + 50).fill(payment), { ...payment, expiresInSeconds: 5 }].map((sent) => client.sendPayment(signer, store, sent));
  while (signCount <= MIN_WINDOW_SIZE) await setImmediate();
  await setImmediate();
  assert.equal(signCount, MIN_WINDOW_SIZE + 1);
  failSigner(new Error("the signer has failed"));
  await Promise.all(calls.map((call) => assert.rejects(call, /the signer has failed/)));
});
