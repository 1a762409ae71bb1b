/** The thread that holds a worker's session, so that heartbeats go on while a handler blocks the event loop. */

import { parentPort, workerData } from "node:worker_threads";
import { gathering } from "./mail.js";
import { Session } from "./session.js";

if (!parentPort) throw new Error("this module runs only as a worker's thread");
const session = new Session(workerData, gathering(parentPort));
parentPort.on("message", (messages) => session.take(messages));
