// What the test's page runs, with the installed package.
import { Client, formatAddress, parseGenesis, parseKeyFile, verifyProofFile } from "@bulrush-network/client";
import { IndexedDbStore } from "@bulrush-network/client/browser";

export interface PageInput {
  genesis: string;
  keyFile: string;
  nodes: string[];
  recipient: string;
}

export async function payAndVerify({ genesis, keyFile, nodes, recipient }: PageInput) {
  const [network, signer] = [parseGenesis(genesis), await parseKeyFile(keyFile)];
  const client = new Client({ network, nodes });
  const result = await client.sendPayment(signer, new IndexedDbStore("order 1"), { recipient, amount: 5000, reference: "<b>é" });
  if (result.status !== "final") throw new Error(JSON.stringify(result));
  const receipt = await client.fetchProofFile(result.id);
  const { value: page } = await client.streamDeposits({ addresses: [recipient], from: result }).next();
  return {
    result, receipt, verified: await verifyProofFile(network, receipt), deposits: page.deposits,
    sender: formatAddress(network, signer.publicKey), account: await client.getAccount(recipient),
  };
}

Object.assign(globalThis, { payAndVerify });
