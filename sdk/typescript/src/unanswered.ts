/**
 * The keys whose writes have had an unknown outcome, each with the lineage that it was first sent to. That keeps such
 * a key from being new to a cluster that has been restored from a backup. See "Lineage" in docs/reference/protocol/calls.md.
 */

/** At least so many of the latest keys are in each table, and at most twice as many. */
const KEYS_REMEMBERED = 65_536;
/** Letter case counts in every key but a UUID, a ULID, or one of those with `.job-N`. */
const CASELESS_KEY =
  /^([0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}|[0-7][0-9A-HJKMNP-TV-Za-hjkmnp-tv-z]{25})(\.job-\d+)?$/;

export interface Keys {
  key: string;
  /** A transaction's jobs. One with no key gets that of the transaction, with `.job-N`. */
  jobs?: readonly { key: string }[];
}

export class Unanswered {
  readonly #own = new KeyTable();
  /** Those of transactions' jobs are apart, so that they crowd out no call's own. */
  readonly #jobs = new KeyTable();
  readonly #lineages = new Set<bigint>();

  /** The only lineage that may take these keys for new. */
  lineageFor(keys: Keys, latest: bigint): bigint {
    if (this.#lineages.size === Number(this.#lineages.has(latest))) return latest;
    const noted = [foldCase(keys.key), ...jobKeys(keys)].flatMap((key) => [this.#own.get(key), this.#jobs.get(key)]);
    return noted.find((lineage) => lineage !== undefined && lineage !== latest) ?? latest;
  }

  note(keys: Keys, lineage: bigint): void {
    if (lineage === 0n) return;
    this.#lineages.add(lineage);
    this.#own.note(foldCase(keys.key), lineage);
    for (const key of jobKeys(keys)) this.#jobs.note(key, lineage);
  }
}

function jobKeys({ key, jobs = [] }: Keys): string[] {
  return jobs.map((job, nth) => foldCase(job.key || `${key}.job-${nth}`));
}

function foldCase(key: string): string {
  return CASELESS_KEY.test(key) ? key.toLowerCase() : key;
}

class KeyTable {
  #newer = new Map<string, bigint>();
  #older = new Map<string, bigint>();

  get(key: string): bigint | undefined {
    return this.#newer.get(key) ?? this.#older.get(key);
  }

  note(key: string, lineage: bigint): void {
    const first = this.get(key) ?? lineage;
    if (this.#newer.size >= KEYS_REMEMBERED) {
      this.#older = this.#newer;
      this.#newer = new Map();
    }
    this.#newer.set(key, first);
  }
}
