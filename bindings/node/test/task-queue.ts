/** A task queue with a concurrency limit. The job that ends one task starts the next. */
export class TaskQueue {
  readonly #waitingTasks: (() => Promise<void>)[] = [];
  readonly #idleListeners: (() => void)[] = [];
  #runningCount = 0;

  constructor(private readonly concurrency: number) {}

  add(start: () => Promise<unknown>): Promise<unknown> {
    return new Promise((resolve, reject) => {
      this.#waitingTasks.push(async () => {
        this.#runningCount++;
        try {
          resolve(await start());
        } catch (error) {
          // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- it is passed on
          reject(error);
        } finally {
          this.#runningCount--;
          this.#startNextTask();
        }
      });
      this.#startNextTask();
    });
  }

  async waitUntilIdle(): Promise<void> {
    if (this.#runningCount > 0)
      await new Promise<void>((resolve) => this.#idleListeners.push(resolve));
  }

  #startNextTask(): void {
    if (this.#runningCount < this.concurrency)
      void this.#waitingTasks
        .shift()?.()
        .then(() => undefined);
    if (this.#runningCount === 0) for (const resolve of this.#idleListeners.splice(0)) resolve();
  }
}
