// Credits each deposit exactly once, however often the process or a node is killed. The reference names the customer.
// Usage: node deposit-service.js GENESIS_FILE STATE_FILE ADDRESS[,ADDRESS]... NODE_URL...
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";

import { Client, parseGenesis, type Position } from "@bulrush-network/client";

interface State {
  next?: Position;
  credits: [customer: string, amount: number][];
}

const [genesisPath = "", statePath = "", addresses = "", ...nodes] = process.argv.slice(2);
const client = new Client({ network: parseGenesis(readFileSync(genesisPath, "utf8")), nodes });
const state: State = existsSync(statePath) ? (JSON.parse(readFileSync(statePath, "utf8")) as State) : { credits: [] };
const credits = new Map(state.credits);

for await (const { deposits, next } of client.streamDeposits({ addresses: addresses.split(","), from: state.next, onRetry: console.error })) {
  for (const { reference, amount } of deposits) credits.set(reference, (credits.get(reference) ?? 0) + amount);
  // The credits and the position change atomically. With a database, write both in one transaction.
  writeFileSync(`${statePath}.new`, JSON.stringify({ next, credits: [...credits] } satisfies State), { flush: true });
  renameSync(`${statePath}.new`, statePath);
}
