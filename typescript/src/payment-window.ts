// A transfer's lifetime begins at its signature, and an overload can last longer than that. So payments wait unsigned, oldest first.

/** As many payments may be open as have had a result in the last RATE_PERIOD_MS, and at least MIN_WINDOW_SIZE. */
const RATE_PERIOD_MS = 4000;
export const MIN_WINDOW_SIZE = 256;

/** Limits the open payments to what the network completes in a few seconds. */
export class PaymentWindow {
  #openCount = 0;
  readonly #waiters: (() => void)[] = [];
  /** These ascend from #firstResultIndex on. */
  #resultTimesMs: number[] = [];
  #firstResultIndex = 0;

  /** A payment leaves the window after maxOpenMs in any case, so a signer that blocks cannot stop the others. */
  constructor(private readonly maxOpenMs: number) {}

  /** Returns the function that ends the payment's turn. Further calls of that have no effect. deadlineMs is a value of performance.now(). */
  async waitForTurn(deadlineMs: number): Promise<() => void> {
    await new Promise<void>((resolve, reject) => {
      let isLate = false;
      const timer = setTimeout(() => {
        isLate = true;
        reject(new Error("nothing was sent, because earlier payments still wait for the network"));
      }, Math.min(deadlineMs - performance.now(), 2 ** 31 - 1));
      this.#waiters.push(() => {
        clearTimeout(timer);
        if (!isLate) this.#openCount++;
        resolve();
      });
      this.#grantTurns();
    });
    let isOpen = true;
    const endTurn = () => {
      clearTimeout(timer);
      if (isOpen) this.#openCount--;
      isOpen = false;
      this.#grantTurns();
    };
    const timer = setTimeout(endTurn, this.maxOpenMs);
    return endTurn;
  }

  recordResult(): void {
    this.#resultTimesMs.push(performance.now());
    this.#grantTurns();
  }

  #grantTurns(): void {
    const oldestMs = performance.now() - RATE_PERIOD_MS;
    while ((this.#resultTimesMs[this.#firstResultIndex] ?? Infinity) < oldestMs) this.#firstResultIndex++;
    if (2 * this.#firstResultIndex > this.#resultTimesMs.length) {
      [this.#resultTimesMs, this.#firstResultIndex] = [this.#resultTimesMs.slice(this.#firstResultIndex), 0];
    }
    const size = Math.max(MIN_WINDOW_SIZE, this.#resultTimesMs.length - this.#firstResultIndex);
    while (this.#openCount < size && this.#waiters.length > 0) this.#waiters.shift()!();
  }
}
