export { Database, type SynchronousBody } from "./database.js";
export {
  type ErrorCode,
  PagegateError,
  RetryableError,
  SqliteError,
  type StopCode,
  StoppedError,
  UsageError,
} from "./errors.js";
export { Host, type OpenOptions } from "./host.js";
export {
  CLOSE_CODE_OVERFLOW,
  CLOSE_CODE_STOPPED,
  type GateSocket,
  OutputGate,
  type OutputGateOptions,
} from "./output-gate.js";
export { getPlacementKey, selectHost } from "./placement.js";
export { Statement } from "./statement.js";
export { Gated, Ticket } from "./ticket.js";
export type * from "./types.js";
