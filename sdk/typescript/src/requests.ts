/** The calls that are about one key. A submission has its key, and its encoded payloads, before it is first sent. */

import { v7 as newKey } from "uuid";
import { type Call, checked } from "./calls.js";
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

/** `null` is a key that has gone missing, and not a wish for a new one. */
function keyOf({ key }: { key?: string }): string {
  return key === undefined ? newKey() : key;
}

export function enqueue(spec: JobSpec, until: JobWait = "saved"): KeyedCall<Job> {
  const key = keyOf(spec);
  return checked(key, () => {
    const job = wire.jobSpec({ ...spec, key });
    const wait = wire.valueIn(pb.JobWait, "wait", until);
    return {
      subject: { kind: "job", key },
      isRead: false,
      isKeyNew: spec.key === undefined,
      // One that waits for a worker would hold up the rest for as long as that takes.
      weight: until === "saved" ? weightOf([job]) : 0,
      request: (waitMs) => ({ case: "submitJob", value: { job, wait, waitMs } }),
      answer: asJob,
    };
  });
}

export function getJob(key: string, until: JobWait = "saved"): KeyedCall<Job> {
  return checked(key, () => {
    const wait = wire.valueIn(pb.JobWait, "wait", until);
    return {
      subject: { kind: "job", key: wire.checkedKey(key) },
      isRead: true,
      weight: until === "saved" ? 1 : 0,
      request: (waitMs) => ({ case: "getJob", value: { key, wait, waitMs } }),
      answer: asJob,
    };
  });
}

export function cancelJob(key: string): Call<Job> {
  return {
    subject: { kind: "job", key },
    isRead: false,
    request: () => ({ case: "cancelJob", value: { key } }),
    answer: asJob,
  };
}

export function transact(
  spec: TransactionSpec,
  until: TransactionWait = "decided",
  completes?: pb.Completion,
): KeyedCall<Transaction> {
  const key = keyOf(spec);
  return checked(key, () => {
    const transaction = { ...wire.transactionSpec({ ...spec, key: wire.checkedKey(key) }), completes };
    const wait = wire.valueIn(pb.TransactionWait, "wait", until);
    return {
      subject: { kind: "transaction", key },
      isRead: false,
      isKeyNew: spec.key === undefined,
      weight: weightOf([...transaction.parts, ...transaction.jobs]),
      request: (waitMs) => ({ case: "submitTransaction", value: { transaction, wait, waitMs } }),
      answer: asTransaction,
    };
  });
}

export function getTransaction(key: string, until: TransactionWait = "saved"): KeyedCall<Transaction> {
  return checked(key, () => {
    const wait = wire.valueIn(pb.TransactionWait, "wait", until);
    return {
      subject: { kind: "transaction", key: wire.checkedKey(key) },
      isRead: true,
      weight: 1,
      request: (waitMs) => ({ case: "getTransaction", value: { key, wait, waitMs } }),
      answer: asTransaction,
    };
  });
}
