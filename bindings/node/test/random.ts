/** A seeded generator. */
export class Random {
  constructor(private state: number) {}

  /** Mulberry32. */
  getInteger(limit: number): number {
    const state = (this.state = (this.state + 0x6d2b79f5) | 0);
    let bits = Math.imul(state ^ (state >>> 15), state | 1);
    bits ^= bits + Math.imul(bits ^ (bits >>> 7), bits | 61);
    return ((bits ^ (bits >>> 14)) >>> 0) % limit;
  }

  isOneIn(count: number): boolean {
    return this.getInteger(count) === 0;
  }

  pick<T>(items: readonly T[]): T {
    return items[this.getInteger(items.length)] as T;
  }
}
