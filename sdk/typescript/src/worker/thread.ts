/** The thread that holds a worker's session, so that heartbeats go on while a handler blocks the event loop. */

import { parentPort, workerData } from "node:worker_threads";
import type { ToHandlers } from "./mail.js";
import { Session } from "./session.js";

const port = parentPort;
if (!port) throw new Error("this module runs only as a worker's thread");

// What is posted in one turn of this thread's event loop travels together.
const unposted: ToHandlers[] = [];
const session = new Session(workerData, (message) => {
  if (unposted.push(message) === 1) setImmediate(() => port.postMessage(unposted.splice(0)));
});
port.on("message", (message) => session.take(message));
