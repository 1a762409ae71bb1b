/** Removing a shard that is gone for good. */

import type { Caller, CallOptions } from "./calls.js";
import * as pb from "./pb.js";

export interface ShardRemoval {
  name: string;
  removed: boolean;
  /** How many parts it has not applied, although they have committed or may have. */
  total: number;
  /** A preview lists them all, and a removal up to 1,000. */
  parts: { transactionKey: string; inDoubt: boolean }[];
  /** Stands for exactly these parts. Absent if there are none. */
  writeOff?: string;
}

export class Shards {
  constructor(private readonly caller: Caller) {}

  /** Lists what removing it would write off, and changes nothing. */
  async previewRemoval(name: string, options?: CallOptions): Promise<ShardRemoval> {
    const read = (page: string) =>
      this.caller.unary(pb.Gavel.method.removeShard, () => ({ name, dryRun: true, page }), options);
    const preview = await read("");
    for (let page = preview.nextPage; page;) {
      const more = await read(page);
      preview.parts.push(...more.parts);
      page = more.nextPage;
    }
    return removalOf(preview);
  }

  /** One that has parts to write off needs the `writeOff` of a preview. */
  async remove(
    name: string,
    { writeOff, ...options }: CallOptions & { writeOff?: string } = {},
  ): Promise<ShardRemoval> {
    return removalOf(await this.caller.unary(pb.Gavel.method.removeShard, () => ({ name, writeOff }), options));
  }
}

function removalOf({ name, removed, total, parts, writeOff }: pb.ShardRemoval): ShardRemoval {
  return {
    name,
    removed,
    total: Number(total),
    parts: parts.map(({ transactionKey, inDoubt }) => ({ transactionKey, inDoubt })),
    writeOff: writeOff || undefined,
  };
}
