// The PaymentStore for Node.js.
import { randomUUID } from "node:crypto";
import { link, mkdir, open, readdir, readFile, realpath, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";

import type { PaymentStore } from "./payment.js";

async function syncPath(path: string): Promise<void> {
  const handle = await open(path, "r");
  await handle.sync().finally(() => handle.close());
}

function ignoreExistingPath(error: NodeJS.ErrnoException): void {
  if (error.code !== "EEXIST") throw error;
}

/**
 * Stores the successive records of one payment as the files 0.json, 1.json and so on of a directory, whose parent must exist.
 * Each is written once, so the processes of one machine agree on it without a lock. `bulrush resolve` reads the last.
 */
export class DirectoryStore implements PaymentStore {
  constructor(private readonly directory: string) {}

  async loadRecord(): Promise<string | undefined> {
    return this.#readRecord((await this.#countRecords()) - 1);
  }

  async compareAndSwap(expected: string | undefined, next: string): Promise<string> {
    const count = await this.#countRecords();
    const current = await this.#readRecord(count - 1);
    if (current !== expected) return current ?? Promise.reject(new Error(`the records in ${this.directory} were deleted`));
    const temporaryPath = join(this.directory, `.${randomUUID()}`);
    try {
      await writeFile(temporaryPath, next, { flush: true });
      await link(temporaryPath, join(this.directory, `${count}.json`)).catch(ignoreExistingPath);
    } finally {
      await rm(temporaryPath, { force: true });
    }
    return (await this.#readRecord(count))!;
  }

  /** Returns the index after the highest one, so that a deleted earlier record hides no later one. */
  async #countRecords(): Promise<number> {
    await mkdir(this.directory).catch(ignoreExistingPath);
    return Math.max(-1, ...(await readdir(this.directory)).filter((name) => /^\d+\.json$/.test(name)).map((name) => Number.parseInt(name))) + 1;
  }

  /** The writer of the record may have been killed before a sync. */
  async #readRecord(index: number): Promise<string | undefined> {
    if (index < 0) return undefined;
    const record = await readFile(join(this.directory, `${index}.json`), "utf8");
    await Promise.all([syncPath(this.directory), syncPath(dirname(await realpath(this.directory)))]);
    return record;
  }
}
