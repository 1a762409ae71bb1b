// @ts-check
// The shapes of the answers that the console reads, as in openapi.json. Only the type checker loads this file.

/**
 * @typedef {"waiting" | "running" | "failed" | "lost"} ListedState
 *
 * @typedef {object} Payload
 * @property {unknown} payload
 * @property {"text" | "base64" | null} payload_encoding
 *
 * @typedef {object} JobOptions
 * @property {string} queue
 * @property {number} priority
 * @property {number} delay_ms
 * @property {?number} timeout_ms
 * @property {?number} max_attempts
 * @property {?number} backoff_ms
 * @property {boolean} at_most_once
 * @property {?string} run_at
 * @property {?string} concurrency_key
 * @property {?number} concurrency_limit
 *
 * @typedef {JobOptions & Payload} JobSpec
 *
 * @typedef {{ attempt: number, at_ms: number, error: string }} AttemptError
 *
 * @typedef {object} Job
 * @property {string} key
 * @property {boolean} duplicate
 * @property {ListedState | "succeeded" | "cancelled"} state
 * @property {string} queue
 * @property {number} attempts
 * @property {unknown} result
 * @property {Payload["payload_encoding"]} result_encoding
 * @property {?string} result_dropped
 * @property {?string} retried_as
 * @property {?string} error
 * @property {string[]} waits_for
 * @property {?string} wait_reason
 * @property {?number} due_at_ms
 * @property {?JobSpec} spec
 * @property {{ saved_at_ms: number, started_at_ms: ?number, finished_at_ms: ?number, errors: AttemptError[] }} details
 *
 * @typedef {object} Part
 * @property {string} shard
 * @property {"yes" | "no" | null} vote
 * @property {boolean} written_off
 * @property {unknown} result
 * @property {Payload["payload_encoding"]} result_encoding
 * @property {?string} reason
 *
 * @typedef {{ key: string, state: "pending" | "committed" | "aborted", parts: Part[], jobs: string[] }} Transaction
 *
 * @typedef {{ kind: string, text: string, at_ms: ?number, epoch: ?number, job: ?string }} HistoryEvent
 *
 * @typedef {object} History
 * @property {HistoryEvent[]} events
 * @property {?string} waiting
 * @property {string[]} causes
 *
 * @typedef {History & { job: Job }} JobHistory
 * @typedef {History & { transaction: Transaction, submitted: ?{ parts: Payload[], jobs: JobSpec[] } }} TransactionHistory
 *
 * @typedef {object} Queue
 * @property {string} name
 * @property {boolean} paused
 * @property {?number} max_running
 * @property {?number} max_per_s
 * @property {number} ready
 * @property {number} delayed
 * @property {number} blocked
 * @property {number} running
 * @property {number} workers
 * @property {number} oldest_wait_ms
 *
 * @typedef {object} FailureGroup
 * @property {"failed" | "lost"} state Added by the console.
 * @property {string} queue
 * @property {string} error
 * @property {number} jobs
 * @property {number} last_at_ms
 *
 * @typedef {object} Schedule
 * @property {string} name
 * @property {string} cron
 * @property {string} timezone
 * @property {JobSpec} job
 * @property {"latest" | "skip" | "all"} missed
 * @property {number} missed_after_ms
 * @property {?number} next_at_ms
 * @property {number} jobs
 * @property {?number} last_at_ms
 * @property {?string} last_job
 * @property {?number} skipped_at_ms
 * @property {?string} blocked
 * @property {number} updated_at_ms
 * @property {?string} updated_by
 *
 * @typedef {{ state: ListedState, queue?: string, prefix?: string, error?: string }} JobFilter
 *
 * @typedef {object} View
 * @property {Node[]} content
 * @property {() => Promise<unknown>} refresh
 * @property {number} [everyMs]
 */

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => unknown} cell
 * @property {number} [width]
 * @property {string} [hint]
 * @property {boolean} [isNumber]
 * @property {(row: Row) => string | number} [sortBy]
 */

export {};
