/**
 * A first-in, first-out queue. `Array.shift` takes linear time on a long array. Most queues hold
 * at most one item, which needs no allocation.
 */
export class Queue<T> {
  length = 0;
  first: T | undefined;
  #second: Node<T> | undefined;
  #last: Node<T> | undefined;

  push(item: T): void {
    if (this.length++ === 0) {
      this.first = item;
      return;
    }
    const node = { item, next: undefined };
    if (this.#last) this.#last.next = node;
    else this.#second = node;
    this.#last = node;
  }

  shift(): T | undefined {
    if (this.length === 0) return undefined;
    const item = this.first;
    const node = this.#second;
    this.length--;
    this.first = node?.item;
    if (!node) return item;
    this.#second = node.next;
    if (!node.next) this.#last = undefined;
    // A promoted node would otherwise keep its successors alive until a full collection.
    node.next = undefined;
    return item;
  }
}

interface Node<T> {
  readonly item: T;
  next: Node<T> | undefined;
}
