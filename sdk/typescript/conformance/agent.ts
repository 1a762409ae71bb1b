/** Lets the conformance suite drive this SDK. sdk/conformance/README.md describes what it must do. */

import { existsSync, writeSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import * as gavel from "../src/index.js";

// biome-ignore lint/suspicious/noExplicitAny: the suite's orders have no schema, and some are wrong on purpose.
type Order = any;

const { KEEPALIVE_TIMEOUT_MS, GRACE_MS } = process.env;
const connection = { keepaliveTimeoutMs: KEEPALIVE_TIMEOUT_MS ? Number(KEEPALIVE_TIMEOUT_MS) : undefined };

function mapMembers(
  value: unknown,
  change: (name: string, member: unknown) => [string, unknown],
  deeper: (item: unknown) => unknown,
): unknown {
  if (Array.isArray(value)) return value.map(deeper);
  if (value === null || typeof value !== "object") return value;
  const members = Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1));
  return Object.fromEntries(members.map(([name, member]) => change(name, member)));
}

function sorted(payload: unknown): unknown {
  return mapMembers(payload, (name, member) => [name, sorted(member)], sorted);
}

/** From the suite's names and types to the SDK's. */
function toSdk(order: unknown): Order {
  const change = (name: string, member: unknown): [string, unknown] => {
    if (name === "payload") return [name, sorted(member)];
    // A Date has only milliseconds, so here it is the program that must round up.
    if (name === "run_at")
      return ["runAt", new Date(Date.parse(`${member}`) + Number(/\.\d{3}0*[1-9]/.test(`${member}`)))];
    return [name.replace(/_(.)/g, (_, letter) => letter.toUpperCase()), toSdk(member)];
  };
  return mapMembers(order, change, toSdk);
}

function toSuite(value: unknown): unknown {
  if (value instanceof gavel.Payload) return value.text();
  if (typeof value === "bigint") return Number(value);
  if (value instanceof Date) return value.getTime();
  if (value instanceof Map) return Object.fromEntries(value);
  return mapMembers(
    value ?? null,
    (name, member) => [name.replace(/[A-Z]/g, "_$&").toLowerCase(), toSuite(member)],
    toSuite,
  );
}

function say(event: object): void {
  writeSync(1, `${JSON.stringify(toSuite(event))}\n`);
}

function describe(outcome: Order): object {
  if (outcome instanceof gavel.BatchError) return describe(outcome.results);
  if (Array.isArray(outcome)) return { results: outcome.map(describe) };
  if (outcome instanceof gavel.GavelError) {
    const otherwise = outcome instanceof gavel.OutcomeUnknown ? "unknown" : "other";
    const { key, code, message } = outcome;
    return { key, code, message, kind: outcome instanceof gavel.Refused ? "refused" : otherwise };
  }
  if (outcome instanceof Error) throw outcome;
  if (outcome?.cron) {
    const { name, cron, timezone, missed, jobs, nextAt }: gavel.Schedule = outcome;
    return { name, cron, timezone, missed, jobs, nextAtMs: nextAt };
  }
  if (outcome?.removed !== undefined)
    return { ...outcome, parts: outcome.parts.map((part: Order) => part.transactionKey) };
  if (outcome?.parts) {
    const { parts, reason = "" }: gavel.Transaction = outcome;
    return { ...outcome, reason, writtenOff: parts.filter((part) => part.writtenOff).map((part) => part.shard) };
  }
  return outcome ?? {};
}

function batch(client: gavel.Client, { each, calls }: Order, options: Order): Promise<unknown> {
  const told = { ...options, onResult: ({ key }: { key?: string }) => say({ came: key }) };
  const keys = calls.map((call: Order) => call.key);
  if (each === "transact") return client.transactMany(calls, told);
  if (each === "enqueue") return client.enqueueMany(calls, told);
  return each === "get_job" ? client.getManyJobs(keys, told) : client.getManyTransactions(keys, told);
}

async function collect<T>(items: AsyncIterable<T>): Promise<T[]> {
  const all: T[] = [];
  for await (const item of items) all.push(item);
  return all;
}

async function perform(client: gavel.Client, { do: action, deadlineMs, wait, ...call }: Order): Promise<unknown> {
  const { queues, schedules, shards } = client;
  const { name, dryRun, ...rest } = call;
  const options = { deadlineMs };
  const waiting = { deadlineMs, wait };
  const bulk = { deadlineMs, dryRun, onProgress: ({ matched }: gavel.BulkResult) => say({ progress: matched }) };
  const actions: Order = {
    transact: () => client.transact(call, waiting),
    get_transaction: () => client.getTransaction(call.key, waiting),
    abort_transaction: () => client.abortTransaction(call.key, options),
    enqueue: () => client.enqueue(call, waiting),
    get_job: () => client.getJob(call.key, waiting),
    cancel_job: () => client.cancelJob(call.key, options),
    retry_job: () => client.retryJob(call.key, { ...options, newKey: call.newKey }),
    dismiss_job: () => client.dismissJob(call.key, options),
    batch: () => batch(client, call, waiting),
    iter_jobs: () => collect(queues.jobs(call, options)),
    retry_jobs: () => queues.retryJobs(rest, bulk),
    dismiss_jobs: () => queues.dismissJobs(rest, bulk),
    cancel_jobs: () => queues.cancelJobs(rest, bulk),
    pause_queue: () => queues.pause(call.queue, options),
    resume_queue: () => queues.resume(call.queue, options),
    limit_running: () => queues.limitRunning(call.queue, call.maxRunning, options),
    limit_rate: () => queues.limitRate(call.queue, call.maxPerS, options),
    get_queue: () => queues.get(call.queue, options),
    list_queues: () => queues.list(options),
    put_schedule: () => schedules.put(name, rest, options),
    get_schedule: () => schedules.get(name, options),
    delete_schedule: () => schedules.delete(name, options),
    list_schedules: () => schedules.list(options),
    preview_shard_removal: () => shards.previewRemoval(name, options),
    remove_shard: () => shards.remove(name, { ...options, writeOff: call.writeOff }),
  };
  return actions[action]();
}

function answerCalls(): void {
  const clients: gavel.Client[] = [];
  createInterface({ input: process.stdin }).on("line", async (line) => {
    const { id, client = 0, ...call } = toSdk(JSON.parse(line));
    clients[client] ??= new gavel.Client(connection);
    say({ id, ...describe(await perform(clients[client], call).catch((error) => error)) });
  });
}

async function handle({
  key,
  number,
  token,
  epoch,
  traceparent = "",
  payload,
  signal,
}: gavel.Attempt): Promise<unknown> {
  say({ started: key, attempt: number, token, epoch, traceparent });
  const order = toSdk(payload.json());
  while (!existsSync(order.gate ?? "/")) {
    await sleep(10);
    if (signal.aborted && !order.stubborn) return say({ stopped: key });
  }
  while (order.late && !signal.aborted) await sleep(10);
  if (order.do === "block") Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, order.delayMs);
  if (order.do === "fail") throw new Error(order.text);
  if (order.do === "give_up") throw new gavel.PermanentFailure(order.text);
  if (order.do === "crash") throw order.text;
  if (order.do === "snooze" && number <= 3) throw new gavel.Snooze(order.delayMs);
  if (order.do === "finish") return new gavel.Finish({ parts: order.parts, jobs: order.jobs, result: order.text });
  return order.text;
}

async function work(name: string, queue: string): Promise<string> {
  const graceMs = GRACE_MS ? Number(GRACE_MS) : undefined;
  try {
    await new gavel.Worker({ name, slots: 16, graceMs, handlers: { [queue]: handle }, ...connection }).run();
    return "shutdown";
  } catch (error) {
    if (error instanceof gavel.Refused) return "refused";
    return error instanceof gavel.GavelError ? error.code : String(error);
  }
}

const [role, name = "", queue = ""] = process.argv.slice(2);
if (role === "worker") say({ exit: await work(name, queue) });
else answerCalls();
if (process.env.STAYS) process.stdin.resume();
