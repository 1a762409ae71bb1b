// Places an order over two shards, twice, and ships it with a worker of its own.

import assert from "node:assert";
import { Client, Worker } from "gavel-sdk";

const worker = new Worker({ handlers: { parcels: ({ payload }) => `shipped ${payload.json()}` } });
const working = worker.run();

const client = new Client();
const parts = ["shard-0", "shard-1"].map((shard) => ({ shard, payload: { item: "tea", add: 3 } }));
for (const _ of [1, 2]) {
  const order = await client.transact({
    key: "order",
    parts,
    jobs: [{ queue: "parcels", payload: "tea", key: "ship" }],
  });
  assert.equal(order.state, "committed");
}
console.log((await client.getJob("ship", { wait: "finished" })).result.json());
worker.shutdown();
await working;
