/**
 * Times one process as it enqueues a backlog, and then as it works that off. It checks that each job ran once.
 *
 *   node dist/benchmark/jobs.js [--jobs N] [--bytes N] [--callers N] [--slots N] [--bullmq FOLDER --redis PORT]
 *
 * With `--bullmq`, a folder in which that is installed, it times BullMQ on a local Redis instead.
 */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createRequire } from "node:module";
import { resolve } from "node:path";
import { parseArgs } from "node:util";
import { Client, Worker } from "../src/index.js";

interface Order {
  nth: number;
  text: string;
}

interface System {
  enqueue(order: Order): Promise<unknown>;
  /** Returns how to stop, which waits until every job's end is saved. */
  work(handle: (order: Order) => void): () => Promise<void>;
}

const text = { type: "string" } as const;
const { values } = parseArgs({
  options: { jobs: text, bytes: text, callers: text, slots: text, bullmq: text, redis: text },
});
const [jobs, bytes] = [Number(values.jobs ?? 100_000), Number(values.bytes ?? 100)];
const [callers, slots] = [Number(values.callers ?? 256), Number(values.slots ?? 256)];
const queue = `benchmark-${randomBytes(4).toString("hex")}`;

function gavel(): System {
  const client = new Client();
  return {
    enqueue: (payload) => client.enqueue({ queue, payload }),
    work(handle) {
      const worker = new Worker({ slots, handlers: { [queue]: ({ payload }) => handle(payload.json()) } });
      const running = worker.run();
      return () => {
        worker.shutdown();
        return running;
      };
    },
  };
}

function bullmq(folder: string): System {
  const bull = createRequire(resolve(folder, "package.json"))("bullmq");
  const connection = { host: "127.0.0.1", port: Number(values.redis) };
  const producer = new bull.Queue(queue, { connection });
  return {
    enqueue: (order) => producer.add("order", order, { removeOnComplete: true }),
    work(handle) {
      const run = async ({ data }: { data: Order }) => handle(data);
      const worker = new bull.Worker(queue, run, { connection, concurrency: slots });
      return () => worker.close().then(() => producer.close());
    },
  };
}

async function timed(what: string, action: () => Promise<unknown>): Promise<void> {
  const [began, usedBefore] = [performance.now(), process.cpuUsage()];
  await action();
  const { user, system } = process.cpuUsage(usedBefore);
  const rate = (1000 * jobs) / (performance.now() - began);
  console.log(`${what}: ${rate.toFixed(0)} jobs/s, ${((user + system) / jobs).toFixed(1)} µs of processor time each`);
}

const system = values.bullmq ? bullmq(values.bullmq) : gavel();
const filler = randomBytes(bytes)
  .toString("base64")
  .slice(0, Math.max(bytes - 24, 0));

let next = 0;
async function call(): Promise<void> {
  while (next < jobs) await system.enqueue({ nth: next++, text: filler });
}
await timed("enqueue", () => Promise.all(Array.from({ length: callers }, call)));

const runs = new Uint32Array(jobs);
await timed("work", async () => {
  let left = jobs;
  let stop = async () => {};
  await new Promise<void>((done) => {
    stop = system.work(({ nth, text }) => {
      runs[nth] = (runs[nth] ?? 0) + (text === filler ? 1 : 2);
      if (--left === 0) done();
    });
  });
  await stop();
});
assert(
  runs.every((count) => count === 1),
  "a job ran twice, or with another payload",
);
