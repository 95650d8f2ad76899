/** What JavaScript knows about the text of a statement. All databases of a thread share it. */

import { checkString } from "./arguments.js";
import { UsageError } from "./errors.js";
import { WordBuffer } from "./words.js";

const MAX_CACHED_TEXT_COUNT = 4096;
/** A longer text is not cached, so the cache holds a bounded number of bytes. */
const MAX_CACHED_TEXT_LENGTH = 1 << 13;
/** SQLite's upper bound for `SQLITE_MAX_VARIABLE_NUMBER`, as it is built here. */
const MAX_PARAMETER_COUNT = 32766;

/**
 * The tokens of SQLite that are parameters, or that can contain a parameter's first character.
 * The names are needed before the statement is compiled, which may happen on another thread. The
 * addon checks the count against SQLite's.
 */
const TOKEN_PATTERN = new RegExp(
  [
    /'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|--[^\n]*|\/\*[^]*?(?:\*\/|$)/,
    /[\w\x80-\uffff][\w$\x80-\uffff]*/,
    /(\?\d*|[:@$#](?:[\w$\x80-\uffff]|::)+(?:\([^\s)]*\))?)/,
  ]
    .map(({ source }) => source)
    .join("|"),
  "g",
);

/** Returns the name of each parameter without its prefix, or "" for a positional one. */
function parseParameterNames(sql: string): string[] {
  const names: (string | undefined)[] = [];
  const namedTokens = new Set<string>();
  for (const [, token] of sql.matchAll(TOKEN_PATTERN)) {
    if (token === undefined || namedTokens.has(token)) continue;
    if (token === "?") {
      names.push("");
    } else if (token.startsWith("?")) {
      names.length = Math.max(names.length, Math.min(Number(token.slice(1)), MAX_PARAMETER_COUNT));
    } else {
      namedTokens.add(token);
      names.push(token.slice(1));
    }
  }
  return Array.from(names, (name) => name ?? "");
}

/** The column names of one compilation. Databases with different schemas have different ones. */
export interface Columns {
  readonly names: readonly string[];
  /** The part of a request that holds the text and these names. */
  readonly requestWords: Int32Array;
  /** The cache of `getQuery`. */
  readonly queries: object[];
}

const columnWords = new WordBuffer();

function isContainer(argument: unknown): argument is Record<string, unknown> {
  if (typeof argument !== "object" || argument === null) return false;
  return !ArrayBuffer.isView(argument) && !(argument instanceof Promise);
}

export class SqlText {
  /** The most recently reported columns. The addon reports them only if they differ from these. */
  columns: Columns;
  readonly #parameterCount: number;
  /** Undefined if every parameter is positional. */
  readonly #parameterNames: readonly string[] | undefined;

  constructor(readonly sql: string) {
    const names = parseParameterNames(sql);
    this.#parameterCount = names.length;
    this.#parameterNames = names.some((name) => name !== "") ? names : undefined;
    this.columns = this.updateColumns(Buffer.alloc(0));
  }

  /** In `encodedNames`, each name is followed by a NUL. */
  updateColumns(encodedNames: Buffer): Columns {
    columnWords.clear().writeText(this.sql);
    columnWords.writeBlob(encodedNames);
    const names = encodedNames.toString().split("\0").slice(0, -1);
    return (this.columns = { names, requestWords: columnWords.copyWords(), queries: [] });
  }

  /** Returns one value for each parameter. `sqlArguments` is an array of the package's own. */
  arrangeParameters(sqlArguments: unknown[]): unknown[] {
    const parameterNames = this.#parameterNames;
    const hasOnlyValues = !parameterNames && !sqlArguments.some(isContainer);
    if (hasOnlyValues && sqlArguments.length === this.#parameterCount) return sqlArguments;
    const first = sqlArguments[0];
    if (!parameterNames && sqlArguments.length === 1 && Array.isArray(first)) {
      const values = [...(first as unknown[])];
      if (values.length === this.#parameterCount) return values;
    }
    return this.#mergeArguments(sqlArguments);
  }

  #mergeArguments(sqlArguments: unknown[]): unknown[] {
    const parameterNames = this.#parameterNames;
    const positional: unknown[] = [];
    let named: Record<string, unknown> | undefined;
    for (const argument of sqlArguments) {
      if (Array.isArray(argument)) for (const value of argument) positional.push(value);
      else if (parameterNames && !named && isContainer(argument)) named = argument;
      else positional.push(argument);
    }
    let expectedCount = parameterNames ? 0 : this.#parameterCount;
    const values = parameterNames?.map((name) => {
      if (name === "") return positional[expectedCount++];
      if (named && Object.hasOwn(named, name)) return named[name];
      throw new UsageError(`the named parameter ${JSON.stringify(name)} is missing`);
    });
    if (positional.length === expectedCount) return values ?? positional;
    throw new UsageError(
      `expected ${expectedCount} positional parameter(s), got ${positional.length}`,
    );
  }
}

const texts = new Map<string, SqlText>();

export function getSqlText(sql: string): SqlText {
  let text = texts.get(sql);
  if (text) return text;
  text = new SqlText(checkString("sql", sql));
  if (texts.size >= MAX_CACHED_TEXT_COUNT) texts.clear();
  if (sql.length <= MAX_CACHED_TEXT_LENGTH) texts.set(sql, text);
  return text;
}
