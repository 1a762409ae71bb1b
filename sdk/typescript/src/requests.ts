/** The calls that are about one key. A submission has its key, and its encoded payloads, before it is first sent. */

import { randomUUID } from "node:crypto";
import { type Call, checked } from "./calls.js";
import { Refused } from "./errors.js";
import type { Job, JobSpec, JobWait, Transaction, TransactionSpec, TransactionWait } from "./model.js";
import * as pb from "./pb.js";
import * as wire from "./wire.js";

export interface KeyedCall<T> extends Call<T> {
  /** How much of a batch's window it takes. */
  weight: number;
}

const asJob: Call<Job>["answer"] = (reply) => (reply.case === "job" ? wire.job(reply.value) : undefined);
const asTransaction: Call<Transaction>["answer"] = (reply) =>
  reply.case === "transaction" ? wire.transaction(reply.value) : undefined;

/** One for each KiB. */
function weightOf(holders: readonly { payload: Uint8Array }[]): number {
  return Math.max(Math.ceil(holders.reduce((bytes, { payload }) => bytes + payload.length, 0) / 1024), 1);
}

/** Makes a key that carries its time (a UUIDv7), so that the cluster can safely forget it one day. */
export function newKey(): string {
  // A version 4 UUID has the same variant and random bits, and Node draws those in bulk.
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/** `null` is a key that has gone missing, and not a wish for a new one. */
function keyOf(spec: { key?: string }): string {
  if (typeof spec !== "object" || spec === null) throw new Refused("invalid", "a job or a transaction is an object");
  return spec.key === undefined ? newKey() : spec.key;
}

export function enqueue(spec: JobSpec, until: JobWait = "saved"): KeyedCall<Job> {
  const key = keyOf(spec);
  return checked(key, () => {
    const job = wire.jobSpec(spec, key);
    const wait = wire.valueIn(pb.JobWait, "wait", until);
    return {
      subject: { key },
      isRead: false,
      isKeyNew: spec.key === undefined,
      weight: weightOf([job]),
      request: (waitMs) => ({ case: "submitJob", value: { job, wait, waitMs } }),
      answer: asJob,
    };
  });
}

export function getJob(key: string, until: JobWait = "saved"): KeyedCall<Job> {
  return checked(key, () => {
    const wait = wire.valueIn(pb.JobWait, "wait", until);
    return {
      subject: { key: wire.checkedKey(key) },
      isRead: true,
      weight: 1,
      request: (waitMs) => ({ case: "getJob", value: { key, wait, waitMs } }),
      answer: asJob,
    };
  });
}

export function isOpen({ state }: Job): boolean {
  return state === "waiting" || state === "running";
}

export function cancelJob(key: string): Call<Job> {
  return {
    subject: { key },
    isRead: false,
    request: () => ({ case: "cancelJob", value: { key } }),
    answer: asJob,
  };
}

export function transact(spec: TransactionSpec, until: TransactionWait = "decided"): KeyedCall<Transaction> {
  const key = keyOf(spec);
  return checked(key, () => {
    const transaction = wire.transactionSpec({ ...spec, key: wire.checkedKey(key) });
    return submit(transaction, wire.valueIn(pb.TransactionWait, "wait", until), spec.key === undefined);
  });
}

export function completeJob(transaction: pb.TransactionSpec, isKeyNew: boolean): Call<Transaction> {
  return submit(transaction, pb.TransactionWait.DECIDED, isKeyNew);
}

function submit(transaction: pb.TransactionSpec, wait: pb.TransactionWait, isKeyNew: boolean): KeyedCall<Transaction> {
  return {
    subject: transaction,
    isRead: false,
    isKeyNew,
    weight: weightOf([...transaction.parts, ...transaction.jobs]),
    request: (waitMs) => ({ case: "submitTransaction", value: { transaction, wait, waitMs } }),
    answer: asTransaction,
  };
}

export function getTransaction(key: string, until: TransactionWait = "saved"): KeyedCall<Transaction> {
  return checked(key, () => {
    const wait = wire.valueIn(pb.TransactionWait, "wait", until);
    return {
      subject: { key: wire.checkedKey(key) },
      isRead: true,
      weight: 1,
      request: (waitMs) => ({ case: "getTransaction", value: { key, wait, waitMs } }),
      answer: asTransaction,
    };
  });
}
