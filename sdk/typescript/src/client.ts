/** Submits and reads transactions and jobs. */

import { type BatchOptions, batch, jobBatch } from "./batch.js";
import { Caller, type CallOptions } from "./calls.js";
import { Link } from "./link/link.js";
import { type ConnectionOptions, settingsOf } from "./link/settings.js";
import type { Job, JobSpec, JobWait, Transaction, TransactionSpec, TransactionWait } from "./model.js";
import * as pb from "./pb.js";
import { Queues } from "./queues.js";
import * as requests from "./requests.js";
import { Schedules } from "./schedules.js";
import { Shards } from "./shards.js";
import * as wire from "./wire.js";

export interface ClientOptions extends ConnectionOptions {
  /** How long a call keeps trying and waiting, unless it has a deadline of its own. 40 s by default. */
  deadlineMs?: number;
}

/** If the deadline comes while saved work is being waited for, the answer is its state so far. */
interface Until<Wait> {
  wait?: Wait;
}

/** Share one in a process. It connects with its first call, and does not keep an idle process from ending. */
export class Client implements Disposable {
  readonly queues: Queues;
  readonly schedules: Schedules;
  readonly shards: Shards;
  readonly #link: Link;
  readonly #caller: Caller;

  constructor({ deadlineMs, ...connection }: ClientOptions = {}) {
    this.#link = new Link(settingsOf(connection));
    this.#caller = new Caller(this.#link, deadlineMs);
    this.queues = new Queues(this.#caller);
    this.schedules = new Schedules(this.#caller);
    this.shards = new Shards(this.#caller);
  }

  /** Waits until it is decided, by default. An abort is an answer and not an error, so check its `state`. */
  async transact(
    spec: TransactionSpec,
    { wait, ...options }: CallOptions & Until<TransactionWait> = {},
  ): Promise<Transaction> {
    return this.#caller.send(requests.transact(spec, wait), this.#caller.deadline(options));
  }

  async getTransaction(
    key: string,
    { wait, ...options }: CallOptions & Until<TransactionWait> = {},
  ): Promise<Transaction> {
    return this.#caller.send(requests.getTransaction(key, wait), this.#caller.deadline(options));
  }

  /** Aborts it if it is undecided, and otherwise gives it as it is. */
  async abortTransaction(key: string, options?: CallOptions): Promise<Transaction> {
    return wire.transaction(await this.#caller.unary(pb.Gavel.method.abortTransaction, () => ({ key }), options));
  }

  /** Waits until it is saved, by default. */
  async enqueue(spec: JobSpec, { wait, ...options }: CallOptions & Until<JobWait> = {}): Promise<Job> {
    return this.#caller.send(requests.enqueue(spec, wait), this.#caller.deadline(options));
  }

  async getJob(key: string, { wait, ...options }: CallOptions & Until<JobWait> = {}): Promise<Job> {
    return this.#caller.send(requests.getJob(key, wait), this.#caller.deadline(options));
  }

  /**
   * Gives its final state, which is `cancelled` unless it had finished first. If a person has retried it, its last
   * retry is cancelled instead.
   */
  async cancelJob(key: string, options?: CallOptions): Promise<Job> {
    // A copy can arrive long after it was given up, and would end a job that has been submitted since. So read first.
    const deadline = this.#caller.deadline(options);
    let job = await this.#caller.send(requests.getJob(key), deadline);
    while (job.retriedAs || requests.isOpen(job)) {
      job = await this.#caller.send(
        job.retriedAs ? requests.getJob(job.retriedAs) : requests.cancelJob(job.key),
        deadline,
      );
    }
    return job;
  }

  /** Submits a failed or lost job again, as a new job. */
  async retryJob(key: string, { newKey, ...options }: CallOptions & { newKey?: string } = {}): Promise<Job> {
    const request = () => ({ key, newKey: newKey === undefined ? "" : wire.checkedKey(newKey) });
    return wire.job(await this.#caller.unary(pb.Gavel.method.retryJob, request, options));
  }

  /** Takes a failed or lost job off its list. */
  async dismissJob(key: string, options?: CallOptions): Promise<Job> {
    return wire.job(await this.#caller.unary(pb.Gavel.method.dismissJob, () => ({ key }), options));
  }

  /** Like the other `Many` methods, it makes independent calls, and fails with a `BatchError` if any of them does. */
  transactMany(
    specs: Iterable<TransactionSpec>,
    { wait, ...options }: BatchOptions<Transaction> & Until<TransactionWait> = {},
  ): Promise<Transaction[]> {
    return batch(this.#caller, specs, (spec) => requests.transact(spec, wait), options);
  }

  getManyTransactions(
    keys: Iterable<string>,
    { wait, ...options }: BatchOptions<Transaction> & Until<TransactionWait> = {},
  ): Promise<Transaction[]> {
    return batch(this.#caller, keys, (key) => requests.getTransaction(key, wait), options);
  }

  enqueueMany(specs: Iterable<JobSpec>, { wait, ...options }: BatchOptions<Job> & Until<JobWait> = {}): Promise<Job[]> {
    return jobBatch(this.#caller, specs, requests.enqueue, wait, options);
  }

  getManyJobs(keys: Iterable<string>, { wait, ...options }: BatchOptions<Job> & Until<JobWait> = {}): Promise<Job[]> {
    return jobBatch(this.#caller, keys, requests.getJob, wait, options);
  }

  /** Calls that are in flight fail with `OutcomeUnknown`, and later ones are refused. */
  close(): void {
    this.#link.close();
  }

  [Symbol.dispose](): void {
    this.close();
  }
}
