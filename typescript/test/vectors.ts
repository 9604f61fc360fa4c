import { readFileSync } from "node:fs";

/** Returns a file of the vectors that the Go tests write and check. */
export function readVector(name: string): string {
  return readFileSync(new URL(`../../../internal/payments/proof/testdata/${name}.json`, import.meta.url), "utf8");
}
