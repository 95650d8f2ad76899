/** A first-in, first-out queue. `Array.shift` takes linear time on a long array. */
export class Queue<T> {
  length = 0;
  #first: Node<T> | undefined;
  #last: Node<T> | undefined;

  get first(): T | undefined {
    return this.#first?.item;
  }

  push(item: T): void {
    const node = { item, next: undefined };
    if (this.#last) this.#last.next = node;
    else this.#first = node;
    this.#last = node;
    this.length++;
  }

  shift(): T | undefined {
    const node = this.#first;
    if (!node) return undefined;
    this.#first = node.next;
    if (!node.next) this.#last = undefined;
    // A promoted node would otherwise keep its successors alive until a full collection.
    node.next = undefined;
    this.length--;
    return node.item;
  }

  *[Symbol.iterator](): Iterator<T> {
    for (let node = this.#first; node; node = node.next) yield node.item;
  }
}

interface Node<T> {
  readonly item: T;
  next: Node<T> | undefined;
}
