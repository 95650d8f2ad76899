/**
 * Follows the savepoints that a body's SQL opens, as a query builder's nested transactions do, so
 * that `ROLLBACK TO` withdraws the messages since its `SAVEPOINT`.
 */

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

export class SqlSavepoints {
  #innermost: SqlSavepoint | undefined;
  /** The operations with a command that have been submitted, and are not known to have succeeded. */
  #unconfirmedCount = 0;
  #hasRollback = false;
  #hasOutput = false;

  /** Called in the order of the body's statements, before they run. */
  applyCommands(commands: readonly SavepointCommand[]): void {
    this.#unconfirmedCount++;
    for (const { verb, name } of commands) {
      if (verb === "savepoint") {
        this.#innermost = new SqlSavepoint(name, this.#innermost);
        continue;
      }
      this.#hasRollback ||= verb === "rollback";
      let target = this.#innermost;
      while (target && target.name !== name) target = target.parent;
      if (!target) continue;
      if (verb === "rollback") target.markRolledBack();
      this.#innermost = verb === "rollback" ? new SqlSavepoint(name, target.parent) : target.parent;
    }
  }

  recordSuccess(): void {
    this.#unconfirmedCount--;
  }

  /** Returns the savepoint to which a message or a callback belongs. */
  recordOutput(): SqlSavepoint | undefined {
    this.#hasOutput = true;
    return this.#innermost;
  }

  /** Whether a failed script hides which commands have run, and so which messages were undone. */
  get isAmbiguous(): boolean {
    return this.#unconfirmedCount > 0 && this.#hasRollback && this.#hasOutput;
  }
}
