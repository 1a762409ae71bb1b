/** Opens an HTTP/2 connection to whichever of a name's addresses answers first. */

import { once } from "node:events";
import http2 from "node:http2";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";
import { hostsOf } from "./names.js";

/** Every gateway's certificate has this name, whatever its address. */
const SERVER_NAME = "replica.gavel.internal";
/** All of a name's addresses are begun within this long. */
const RACE_WITHIN = 100;
const WINDOW_BYTES = 4 << 20;
const PROBE_IDLE_AFTER = 60_000;

/** `authorities` is absent without TLS. The connection lasts until `signal` is aborted. */
export async function dial(
  address: string,
  authorities: string[] | undefined,
  signal: AbortSignal,
): Promise<http2.ClientHttp2Session> {
  const port = Number(address.slice(address.lastIndexOf(":") + 1));
  const racers = shuffled(await hostsOf(address)).map((host) => ({ host, control: new AbortController() }));
  const stopAllBut = (winner?: AbortController) => {
    for (const { control } of racers) if (control !== winner) control.abort();
  };
  signal.throwIfAborted();
  signal.addEventListener("abort", () => stopAllBut());

  const race = racers.map(async ({ host, control }, place) => {
    if (place > 0) await sleep((place * RACE_WITHIN) / racers.length, undefined, { signal: control.signal });
    const session = await connect(address, { host, port }, authorities, control.signal);
    control.signal.throwIfAborted();
    stopAllBut(control);
    return session;
  });
  return Promise.any(race).catch((failures: AggregateError) => Promise.reject(failures.errors[0]));
}

async function connect(
  address: string,
  target: { host: string; port: number },
  ca: string[] | undefined,
  signal: AbortSignal,
): Promise<http2.ClientHttp2Session> {
  const socket = ca
    ? tls.connect({
        ...target,
        ca,
        servername: SERVER_NAME,
        rejectUnauthorized: true,
        minVersion: "TLSv1.3",
        ALPNProtocols: ["h2"],
      })
    : net.connect(target);
  socket.setKeepAlive(true, PROBE_IDLE_AFTER).unref();
  const session = http2.connect(`${ca ? "https" : "http"}://${address}`, {
    createConnection: () => socket,
    settings: { initialWindowSize: WINDOW_BYTES, enablePush: false },
  });
  // Its stream is told of any error too.
  session.on("error", () => {});
  signal.addEventListener("abort", () => {
    session.destroy();
    // Or what is queued would still be sent, perhaps long afterwards.
    socket.destroy();
  });

  // A paused process still accepts connections, but sends no settings.
  const closed = once(session, "close").then(() => Promise.reject(new Error("the connection was closed")));
  await Promise.race([once(session, "remoteSettings", { signal }), closed]);
  session.setLocalWindowSize(WINDOW_BYTES);
  return session;
}

export function shuffled<T>(items: Iterable<T>): T[] {
  const drawn = [...items].map((item) => ({ item, rank: Math.random() }));
  return drawn.sort((a, b) => a.rank - b.rank).map(({ item }) => item);
}
