/** Gavel's client and worker. docs/guides/typescript.md is the guide. */

export type { BatchOptions } from "./batch.js";
export type { CallOptions } from "./calls.js";
export { Client, type ClientOptions } from "./client.js";
export { BatchError, type ErrorCode, GavelError, OutcomeUnknown, Refused, Replaced } from "./errors.js";
export type { Credentials } from "./link/credentials.js";
export type { ConnectionOptions } from "./link/settings.js";
export type * from "./model.js";
export { Payload } from "./payload.js";
export type { BulkOptions, BulkResult, JobFilter, ListedJob, Queue, QueueLimits, Queues } from "./queues.js";
export { newKey } from "./requests.js";
export type { Schedule, ScheduleSpec, Schedules } from "./schedules.js";
export type { ShardRemoval, Shards } from "./shards.js";
export {
  type Attempt,
  Finish,
  type FinishSpec,
  type Handler,
  type Hook,
  PermanentFailure,
  Snooze,
  testAttempt,
} from "./worker/attempt.js";
export { Worker, type WorkerOptions } from "./worker/worker.js";
