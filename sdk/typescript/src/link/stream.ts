/** One stream to one gateway: what it has been told, what is queued for it, and the calls that are in flight on it. */

import { problem } from "../errors.js";
import * as pb from "../pb.js";
import { at, now } from "../time.js";
import type { CredentialFiles } from "./credentials.js";
import { encodeItem } from "./encoding.js";
import { Exchange } from "./exchange.js";
import type { Keepalive } from "./keepalive.js";

const FULL_FRAME_BYTES = 256 << 10;
const FULL_FRAME_ITEMS = 4096;
const PROVISIONAL_FOR = 750;

/** How one try of a call has ended. */
export interface Outcome {
  reply: pb.Reply["body"];
  /** Its stream ended first. */
  wasLost?: boolean;
  /** No further try can be made. */
  isFinal?: boolean;
}

export function failure(code: pb.Code, detail: string): Outcome {
  return { reply: { case: "problem", value: problem(code, detail) } };
}

export interface StreamListener {
  /** For each reply that answers no call, once the stream has noted what it says. */
  onReply(stream: Stream, reply: pb.Reply, isGreeting: boolean): void;
  onFrame(stream: Stream): void;
  /** The gateway or the network has ended it. */
  onEnd(stream: Stream, why: pb.Problem): void;
}

export class Stream {
  readonly openedAt = now();
  readonly calls = new Map<bigint, (outcome: Outcome) => void>();
  isGreeted = false;
  isClosed = false;
  welcome?: pb.Welcome;
  /** Set until the next welcome. */
  unavailable?: pb.Unavailable;
  /** From when that is a reason to look for another gateway. */
  unavailableFrom = Infinity;
  goAway?: pb.GoAway;

  readonly #exchange: Exchange;
  #queue: Uint8Array[] = [];
  #queuedBytes = 0;
  #sentAt = -Infinity;
  #isFlushDue = false;
  #spacingTimer?: NodeJS.Timeout;

  constructor(
    readonly address: string,
    hello: pb.Hello,
    credentials: CredentialFiles,
    readonly keepalive: Keepalive,
    private readonly listener: StreamListener,
  ) {
    this.#exchange = new Exchange(address, credentials, encodeItem({ body: { case: "hello", value: hello } }), {
      onFrame: (frame, bytes) => this.#takeFrame(frame, bytes),
      onDrain: () => this.flush(),
      onEnd: (why) => this.#end(why),
    });
  }

  isSilent(time: number): boolean {
    return time >= this.keepalive.silentAt(this.calls.size > 0);
  }

  /** It is silent, but may yet get a large frame through. */
  isStalled(time: number): boolean {
    return time < this.keepalive.patienceEndsAt() && this.isSilent(time);
  }

  /** It leaves with whatever else is sent in this turn of the event loop. */
  send(item: Uint8Array): void {
    this.#queue.push(item);
    this.#queuedBytes += item.length;
    if (this.#isFlushDue) return;
    this.#isFlushDue = true;
    setImmediate(() => this.flush());
  }

  ping(): void {
    this.#exchange.write([]);
  }

  /** Discards what is queued. The outcome of each call is then unknown. */
  close(): void {
    this.isClosed = true;
    this.#exchange.close();
    this.#queue = [];
    const lost = failure(
      pb.Code.OUTCOME_UNKNOWN,
      "the gateway was lost before it answered; try again with the same key",
    );
    for (const settle of this.calls.values()) settle({ ...lost, wasLost: true });
  }

  flush(): void {
    this.#isFlushDue = false;
    clearTimeout(this.#spacingTimer);
    while (this.#queue.length > 0 && this.#exchange.isWritable) {
      const dueAt = this.#sentAt + this.keepalive.spacing;
      if (now() < dueAt && this.#queuedBytes < FULL_FRAME_BYTES && this.#queue.length < FULL_FRAME_ITEMS) {
        this.#spacingTimer = at(dueAt, () => this.flush()).unref();
        return;
      }
      this.#exchange.write(this.#nextFrame());
      this.#sentAt = now();
    }
  }

  #nextFrame(): Uint8Array[] {
    let bytes = 0;
    let items = 0;
    for (const item of this.#queue) {
      if (bytes >= FULL_FRAME_BYTES || items === FULL_FRAME_ITEMS) break;
      bytes += item.length;
      items += 1;
    }
    this.#queuedBytes -= bytes;
    return this.#queue.splice(0, items);
  }

  #takeFrame(frame: pb.Replies, bytes: number): void {
    this.keepalive.noteFrame(frame, bytes, now());
    for (const reply of frame.items) {
      if (!this.isClosed && reply.body.case !== undefined) this.#takeReply(reply);
    }
    this.listener.onFrame(this);
  }

  #takeReply(reply: pb.Reply): void {
    const settle = this.calls.get(reply.id);
    if (settle) {
      settle({ reply: reply.body });
    } else if (reply.id === 0n && reply.body.case === "problem") {
      this.#end(reply.body.value);
    } else {
      const isGreeting = !this.isGreeted;
      if (reply.id === 0n) this.#takeNotice(reply.body, now());
      this.listener.onReply(this, reply, isGreeting && this.isGreeted);
    }
  }

  #takeNotice(notice: pb.Reply["body"], time: number): void {
    if (notice.case === "welcome") {
      this.welcome = notice.value;
      this.unavailable = undefined;
      this.unavailableFrom = Infinity;
      this.keepalive.noteWelcome(time);
    } else if (notice.case === "unavailable") {
      const putOff = notice.value.isProvisional && this.isGreeted ? PROVISIONAL_FOR : 0;
      this.unavailable = notice.value;
      this.unavailableFrom = Math.min(this.unavailableFrom, time + putOff);
      this.keepalive.noteUnavailable(time);
    } else {
      if (notice.case === "goAway") this.goAway = notice.value;
      return;
    }
    if (!this.isGreeted) this.keepalive.noteGreeting(time);
    this.isGreeted = true;
  }

  #end(why: pb.Problem): void {
    this.close();
    this.listener.onEnd(this, why);
  }
}
