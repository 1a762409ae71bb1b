/** Looks names up. That waits for a thread of the process's one pool, which the program's hashing or file calls can fill. */

import { lookup } from "node:dns/promises";
import { setTimeout as sleep } from "node:timers/promises";

/** A look-up that takes longer is left to finish, and the name's last addresses are dialled meanwhile. */
const LOOKUP_WITHIN = 100;
const MOST_NAMES = 10_000;

const lastFound = new Map<string, string[]>();

/** The hosts behind a `host:port`. */
export function hostsOf(address: string): Promise<string[]> {
  const name = nameIn(address);
  const known = lastFound.get(name);
  const found = lookup(name, { all: true }).then((answers) => {
    const hosts = answers.map((answer) => answer.address);
    if (lastFound.size >= MOST_NAMES) lastFound.clear();
    lastFound.set(name, hosts);
    return hosts;
  });
  return known ? Promise.race([found, sleep(LOOKUP_WITHIN, known, { ref: false })]) : found;
}

/** Looks up, one by one, the names that have not been yet, so that they can be dialled when the pool is full. */
export async function lookUpAhead(addresses: readonly string[]): Promise<void> {
  for (const address of addresses) if (!lastFound.has(nameIn(address))) await hostsOf(address).catch(() => {});
}

function nameIn(address: string): string {
  return address.slice(0, address.lastIndexOf(":")).replace(/^\[|\]$/g, "");
}
