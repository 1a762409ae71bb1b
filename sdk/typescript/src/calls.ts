/** Sends a call until it has an answer, and never passes an unknown outcome off as a refusal. */

import { randomUUID } from "node:crypto";
import {
  create,
  type DescMessage,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";
import { noteSuccess, takeToken } from "./budget.js";
import { errorOf, isRetryable, messageOf, OutcomeUnknown, problem, Refused } from "./errors.js";
import type { RequestBody } from "./link/encoding.js";
import type { Link } from "./link/link.js";
import * as pb from "./pb.js";
import { type Deadline, hasPassed, now, sleepUntil } from "./time.js";
import { type Keys, Unanswered } from "./unanswered.js";
import { refuseOthers } from "./wire.js";

/** Longer than the default vote timeout, so that a transaction is seen through. */
const DEFAULT_DEADLINE = 40_000;
const FIRST_BACKOFF = 20;
const LONGEST_BACKOFF = 1000;
/** The state so far is asked for this long before the deadline. */
const ANSWER_MARGIN = 250;
const LONGEST_WAIT = 2 ** 40;

const WRONG_KIND = problem(pb.Code.UNSPECIFIED, "the answer was of the wrong kind");

export interface CallOptions {
  /** How long to keep trying and waiting. By default it is the client's. */
  deadlineMs?: number;
  /** Gives the call up early. It then fails with `Refused` or `OutcomeUnknown`, as at its deadline. */
  signal?: AbortSignal;
}

export interface Call<T> {
  /** The transaction or job that it is about. */
  subject?: Keys;
  isRead: boolean;
  /** The key was made for this very call. */
  isKeyNew?: boolean;
  request(waitMs: bigint): RequestBody;
  /** `undefined` for a reply of another kind. */
  answer(reply: pb.Reply["body"]): T | undefined;
}

/** Runs code that turns a caller's arguments into a request. */
export function checked<T>(key: string | undefined, translate: () => T): T {
  try {
    return translate();
  } catch (error) {
    throw new Refused("invalid", messageOf(error), key);
  }
}

export class Caller {
  readonly #unanswered = new Unanswered();

  constructor(
    private readonly link: Link,
    private readonly deadlineMs = DEFAULT_DEADLINE,
  ) {}

  deadline({ deadlineMs = this.deadlineMs, signal, ...others }: CallOptions = {}): Deadline {
    checked(undefined, () => refuseOthers(others));
    if (typeof deadlineMs !== "number" || !(deadlineMs >= 0)) {
      throw new Refused("invalid", `deadlineMs cannot be ${deadlineMs}`);
    }
    if (signal !== undefined && typeof signal?.addEventListener !== "function") {
      throw new Refused("invalid", "signal must be an AbortSignal");
    }
    return { time: now() + deadlineMs, signal };
  }

  /** `leaveWindow` is told once it has an answer, or has to back off. */
  async send<T>(call: Call<T>, deadline: Deadline, leaveWindow?: () => void): Promise<T> {
    const key = call.subject?.key;
    const backoff = new Backoff(deadline);
    /** Set once a try has had an unknown outcome: the lineage that it went to. */
    let doubt: bigint | undefined;
    for (;;) {
      let lineage = 0n;
      const outcome = await this.link.call(deadline, (id, latest) => {
        lineage = doubt ?? (call.subject ? this.#unanswered.lineageFor(call.subject, latest) : latest);
        const left = Math.min(Math.max(deadline.time - now(), 0), LONGEST_WAIT);
        const waitMs = left - Math.min(ANSWER_MARGIN, left / 2);
        return { id, lineage, isKeyNew: call.isKeyNew, body: call.request(BigInt(Math.floor(waitMs))) };
      });
      // A call that is resent at once keeps its place, or each lost stream would let another window through.
      if (!outcome.wasLost || backoff.hasLostStream) leaveWindow?.();

      const answer = call.answer(outcome.reply);
      if (answer !== undefined) {
        noteSuccess(backoff.tookToken);
        return answer;
      }

      const problem = outcome.reply.case === "problem" ? outcome.reply.value : WRONG_KIND;
      if (problem.code === pb.Code.OUTCOME_UNKNOWN || !pb.Code[problem.code] || problem === WRONG_KIND) {
        doubt ??= lineage;
        if (call.subject && !call.isRead) this.#unanswered.note(call.subject, lineage);
      }
      if (outcome.isFinal || !isRetryable(problem) || !(await backoff.wait(problem, outcome.wasLost))) {
        if (doubt === undefined || holdsForEarlierTries(problem, call.isRead)) throw errorOf(problem, key);
        const last = errorOf(problem).message;
        const detail = `an earlier try went unanswered, and the last got ${last}; try again with the same key`;
        throw new OutcomeUnknown("outcome_unknown", detail, key, problem.retryAfterMs);
      }
    }
  }

  /** Calls one of the service's unary methods on the stream. */
  async unary<Input extends DescMessage, Output extends DescMessage>(
    method: { name: string; input: Input; output: Output },
    input: () => MessageInitShape<Input>,
    options?: CallOptions,
  ): Promise<MessageShape<Output>> {
    const request = checked(undefined, () => toBinary(method.input, create(method.input, input())));
    const value = { method: method.name, request, idempotencyKey: randomUUID() };
    const call: Call<MessageShape<Output>> = {
      isRead: /^(Get|List)/.test(method.name),
      request: () => ({ case: "unary", value }),
      answer: (reply) => (reply.case === "unary" ? fromBinary(method.output, reply.value) : undefined),
    };
    return this.send(call, this.deadline(options));
  }
}

function holdsForEarlierTries({ code, endsAtReopen }: pb.Problem, isRead: boolean): boolean {
  if (code === pb.Code.NOT_FOUND) return isRead;
  if (code === pb.Code.KEY_EXPIRED) return isRead || !endsAtReopen;
  return [pb.Code.KEY_REUSED, pb.Code.TOO_LARGE, pb.Code.OUTCOME_UNKNOWN].includes(code);
}

/** The pauses between one call's tries. */
class Backoff {
  tookToken = false;
  hasLostStream = false;
  #next = FIRST_BACKOFF;

  constructor(private readonly deadline: Deadline) {}

  /** Returns whether to try again. */
  async wait(problem: pb.Problem, wasLost = false): Promise<boolean> {
    if (wasLost && !this.hasLostStream) {
      this.hasLostStream = true;
      return !hasPassed(this.deadline);
    }
    for (;;) {
      const backoff = this.#next;
      this.#next = Math.min(2 * backoff, LONGEST_BACKOFF);
      const time = now() + Math.max(backoff * (1 - Math.random() / 2), problem.retryAfterMs * (1 + Math.random() / 2));
      // A try so close to the deadline would only turn a clear refusal into doubt.
      if (time + backoff / 2 >= this.deadline.time) return false;

      await sleepUntil({ ...this.deadline, time });
      if (hasPassed(this.deadline)) return false;
      if (problem.code !== pb.Code.OVERLOADED) return true;
      if (takeToken(backoff === LONGEST_BACKOFF)) {
        this.tookToken = true;
        return true;
      }
    }
  }
}
