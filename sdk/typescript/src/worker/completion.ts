/** Sends the transactions that complete jobs. One has no deadline of its own: the end of its attempt stops it. */

import { Caller } from "../calls.js";
import { GavelError, isRetryableCode, messageOf, OutcomeUnknown, refusesConnection } from "../errors.js";
import type { Link } from "../link/link.js";
import type { Transaction } from "../model.js";
import type * as pb from "../pb.js";
import { completeJob, newKey } from "../requests.js";
import { now, sleepUntil } from "../time.js";
import { clip } from "./endings.js";
import type { Ending } from "./mail.js";

/** How long each call lasts. A shard that has never joined gets only one, since its name may be a mistake. */
const ROUND = 60_000;
const FIRST_PAUSE = 20;
const LONGEST_PAUSE = 1000;

export class Completer {
  /** Keeps large transactions from delaying heartbeats. It is made when needed, since the gateways may change. */
  #own?: { link: Link; caller: Caller };

  constructor(
    private readonly sessionLink: Link,
    private readonly log: (message: string) => void,
  ) {}

  close(): void {
    this.#own?.link.close();
  }

  /** A new key never repeats its effects: of the transactions that name one attempt, at most one commits. */
  async complete(transaction: pb.TransactionSpec, signal: AbortSignal): Promise<Ending> {
    const { jobKey, result } = transaction.completes as pb.Completion;
    let caller = this.#ownCaller();
    let key = newKey();
    let isKeyNew = true;
    /** Whether a copy under the present key may yet commit. */
    let isInDoubt = false;
    let warnAt = now() + ROUND / 2;

    for (let pause = FIRST_PAUSE; !signal.aborted; pause = Math.min(2 * pause, LONGEST_PAUSE)) {
      const call = completeJob({ ...transaction, key }, isKeyNew);
      const answer: Transaction | GavelError = await caller
        .send(call, { time: now() + ROUND, signal })
        .catch((error) => (error instanceof GavelError ? error : new OutcomeUnknown("outcome_unknown", `${error}`)));
      isKeyNew = false;

      if (!(answer instanceof GavelError)) {
        if (answer.state === "committed") return { case: "result", value: result };
        isInDoubt = answer.state === "pending";
        if (!isInDoubt && !answer.retryable) {
          return this.#fail("error", jobKey, `transaction ${key} has not committed: ${answer.reason}`);
        }
        isKeyNew = !isInDoubt;
      } else if (answer instanceof OutcomeUnknown || answer.code === "key_expired") {
        isInDoubt = true;
        isKeyNew = answer.code === "key_expired";
      } else if (refusesConnection(answer)) {
        // That is no fault of the job, and the session's own connection may still be good.
        caller = new Caller(this.sessionLink);
      } else if (!isRetryableCode(answer.code) || answer.detail.includes('" has not joined')) {
        return this.#afterRefusal(answer, jobKey, isInDoubt);
      }

      if (isKeyNew) key = newKey();
      if (now() >= warnAt && !signal.aborted) {
        warnAt = now() + ROUND / 2;
        const why = answer instanceof GavelError ? answer.message : (answer.reason ?? "it is undecided");
        this.log(`the Finish of job "${jobKey}" has not committed, and is sent again: ${why}`);
      }
      await sleepUntil({ time: now() + pause * (0.5 + Math.random()), signal });
    }
    return { case: "unknown", value: "its attempt ended before its Finish was decided" };
  }

  #ownCaller(): Caller {
    if (!this.#own) {
      const link = this.sessionLink.onward();
      this.#own = { link, caller: new Caller(link) };
    }
    return this.#own.caller;
  }

  #afterRefusal(refusal: GavelError, jobKey: string, isInDoubt: boolean): Ending {
    const why = messageOf(refusal);
    if (isInDoubt && refusal.code !== "key_reused") {
      return this.#fail("unknown", jobKey, `a try of its Finish went unanswered, and the last got ${why}`);
    }
    if (["invalid", "too_large", "key_reused"].includes(refusal.code)) {
      return this.#fail("permanentError", jobKey, `the handler ran, but its Finish can never work: ${why}`);
    }
    return this.#fail("error", jobKey, `its Finish was refused: ${why}`);
  }

  #fail(kind: "error" | "permanentError" | "unknown", jobKey: string, why: string): Ending {
    this.log(`an attempt of job "${jobKey}" failed: ${why}`);
    return { case: kind, value: clip(why) };
  }
}
