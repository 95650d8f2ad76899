/**
 * Follows the savepoints that a body's SQL opens, as a query builder's nested transactions do, so
 * that `ROLLBACK TO` withdraws the messages since its `SAVEPOINT`. Each branch of the body has its
 * own position among them: that of its last statement, or of the code that it has awaited.
 */

import type { PromiseNode } from "./promise-graph.js";
import type { SavepointCommand } from "./sql-text.js";

/** The statements from a `SAVEPOINT` or a `ROLLBACK TO` on. */
export class SqlSavepoint {
  #isRolledBack = false;

  constructor(
    readonly name: string,
    readonly parent: SqlSavepoint | undefined,
  ) {}

  get isRolledBack(): boolean {
    let isRolledBack = this.#isRolledBack;
    for (let outer = this.parent; outer && !isRolledBack; outer = outer.parent)
      isRolledBack = outer.#isRolledBack;
    return isRolledBack;
  }

  markRolledBack(): void {
    this.#isRolledBack = true;
  }
}

/** The scopes of `savepoint()` follow its messages, so its SQL savepoints own none. */
export const OWN_SAVEPOINT_PREFIX = "pagegate_";

export interface SqlPosition {
  /** The number of operations with a command before it, from the application's first one on. */
  readonly index: number;
  /** The innermost savepoint of the application. */
  readonly savepoint: SqlSavepoint | undefined;
  /** A later position that the branch may have reached unseen, as through `Promise.all`. */
  readonly alternative?: SqlPosition;
}

const INITIAL_POSITION: SqlPosition = { index: 0, savepoint: undefined };

export function selectLaterPosition(
  first = INITIAL_POSITION,
  second = INITIAL_POSITION,
): SqlPosition {
  return second.index > first.index ? second : first;
}

export class SqlSavepoints {
  /** The position of the branch that is running. */
  branchPosition = INITIAL_POSITION;
  #lastPosition = INITIAL_POSITION;
  #innermost: SqlSavepoint | undefined;
  /** The operations with a command that have been submitted, and are not known to have succeeded. */
  #unconfirmedCount = 0;
  /** The index of the position after the application's last `ROLLBACK TO`. */
  #rollbackIndex = 0;

  /** Called for each statement of the body, in their order, before it runs. */
  recordStatement(commands: readonly SavepointCommand[] | undefined): void {
    if (commands) this.#applyCommands(commands);
    this.branchPosition = this.#lastPosition;
  }

  #applyCommands(commands: readonly SavepointCommand[]): void {
    const index = this.#lastPosition.index + 1;
    const isOwn = commands.every(({ name }) => name.startsWith(OWN_SAVEPOINT_PREFIX));
    this.#unconfirmedCount++;
    for (const { verb, name } of commands) {
      if (verb === "savepoint") {
        this.#innermost = new SqlSavepoint(name, this.#innermost);
        continue;
      }
      if (verb === "rollback" && !isOwn) this.#rollbackIndex = index;
      let target = this.#innermost;
      while (target && target.name !== name) target = target.parent;
      if (!target) continue;
      if (verb === "rollback") target.markRolledBack();
      this.#innermost = verb === "rollback" ? new SqlSavepoint(name, target.parent) : target.parent;
    }
    let savepoint = this.#innermost;
    while (savepoint?.name.startsWith(OWN_SAVEPOINT_PREFIX)) savepoint = savepoint.parent;
    if (!isOwn || savepoint !== this.#lastPosition.savepoint)
      this.#lastPosition = { index, savepoint };
  }

  recordSuccess(): void {
    this.#unconfirmedCount--;
  }

  /** Starts the job of a promise that has the position `created`, and receives the result of `source`. */
  resumeBranch(created: SqlPosition | undefined, source: PromiseNode | undefined): void {
    const position = selectLaterPosition(created, source?.sqlPosition);
    const isBehind = source?.isResolved && position.index < this.#lastPosition.index;
    this.branchPosition = isBehind ? { ...position, alternative: this.#lastPosition } : position;
  }

  /** Returns whether a message from `position` is certainly undone, once the body has ended. */
  isUndone(position: SqlPosition): boolean {
    const { savepoint, alternative } = position;
    if (!savepoint?.isRolledBack || this.#isAmbiguous(position)) return false;
    return !alternative || this.isUndone(alternative);
  }

  mayBeUndone(position: SqlPosition): boolean {
    const { savepoint, alternative } = position;
    if (savepoint?.isRolledBack || this.#isAmbiguous(position)) return true;
    return alternative !== undefined && this.mayBeUndone(alternative);
  }

  /** A failed script hides which commands have run, and so what a later `ROLLBACK TO` has undone. */
  #isAmbiguous({ index }: SqlPosition): boolean {
    return this.#unconfirmedCount > 0 && index > 0 && index < this.#rollbackIndex;
  }
}
