export type { BatchEntry } from "./batch.js";
export { Call, Gated, Ticket } from "./call.js";
export { type CallOptions, Database, type TransactionOptions } from "./database.js";
export type { MessageTransport } from "./delivery.js";
export {
  type ErrorCode,
  PagegateError,
  RetryableError,
  SqliteError,
  type StopCode,
  StoppedError,
  UsageError,
} from "./errors.js";
export { type DeleteOptions, Host, InMemoryHost } from "./host.js";
export type { AcquireOptions, OpenOptions } from "./open-options.js";
export {
  CLOSE_CODE_OVERFLOW,
  CLOSE_CODE_STOPPED,
  type GateSocket,
  type MessageData,
  OutputGate,
  type OutputGateOptions,
} from "./output-gate.js";
export { getPlacementKey, selectHost } from "./placement.js";
export { Prefetch } from "./prefetch.js";
export { Statement } from "./statement.js";
export {
  type SynchronousBody,
  SynchronousTransaction,
  Transaction,
  type TransactionBody,
} from "./transaction.js";
export type * from "./types.js";
