// Makes one payment at most once, however many processes run or repeat it with one PAYMENT_DIRECTORY.
// The exit status is 0 only if funds moved. Repeat the run until the status is final.
// Usage: node pay.js GENESIS_FILE KEY_FILE PAYMENT_DIRECTORY RECIPIENT AMOUNT REFERENCE NODE_URL...
import { readFileSync } from "node:fs";

import { Client, parseGenesis, parseKeyFile } from "@bulrush-network/client";
import { DirectoryStore } from "@bulrush-network/client/node";

const [genesisPath = "", keyPath = "", directory = "", recipient = "", amount = "", reference = "", ...nodes] = process.argv.slice(2);
const client = new Client({ network: parseGenesis(readFileSync(genesisPath, "utf8")), nodes });
const signer = await parseKeyFile(readFileSync(keyPath, "utf8"));
const result = await client.sendPayment(signer, new DirectoryStore(directory), { recipient, amount: /^\d+$/.test(amount) ? Number(amount) : NaN, reference });
console.log(JSON.stringify(result));
process.exitCode = result.status === "final" && result.outcome === "applied" ? 0 : 1;
