/** A connection to the cluster: one stream at a time, which is moved when its gateway fails or sends it away. */

import { create } from "@bufbuild/protobuf";
import { messageOf, problem } from "../errors.js";
import * as pb from "../pb.js";
import { at, type Deadline, now, onDeadline } from "../time.js";
import { CredentialFiles } from "./credentials.js";
import { encodeItem, type Request, type RequestBody } from "./encoding.js";
import { Endpoints } from "./endpoints.js";
import { Keepalive, Patience } from "./keepalive.js";
import { Pace, Search, type Situation } from "./search.js";
import type { Settings } from "./settings.js";
import { failure, type Outcome, Stream } from "./stream.js";

const PROTOCOL_VERSION = 2;
const PARTICIPANT_ID = 1n;
/** Twice what the cluster takes, so that it can give the reason, and far below what would end the stream. */
const LARGEST_REQUEST_BYTES = 2 << 20;
/** How long a stream that has been left is read for the answers to its calls. */
const LINGER = 1000;
/** A stream must last this long for the next search to begin without a backoff. */
const SETTLED_AFTER = 1000;
/** A worker may only have been too busy to read, and its heartbeats may be getting through. */
const PARTICIPANT_KEEPS_SILENT_STREAM = 30_000;
const LEAST_SPREAD = 50;
const LONGEST_SHARED_SPACING = 8000;
const SHARED_PING_TIMEOUT = 900;
const PROBE_TIMEOUT = 2000;

/** A worker's session, which keeps one id for all its messages. */
export interface Participant {
  /** It must claim its session. */
  onWelcome(welcome: pb.Welcome): void;
  onMessage(message: pb.Reply["body"]): void;
}

/** A call that waits for a stream that serves. */
interface HeldCall {
  sendOn(stream: Stream): void;
  settle(outcome: Outcome): void;
}

export class Link {
  readonly #endpoints: Endpoints;
  readonly #patience = new Patience();
  readonly #held = new Set<HeldCall>();
  /** Those that have been left and are still read, and probes of the current one's gateway. */
  readonly #others = new Set<Stream>();
  #stream?: Stream;
  #takenAt = -Infinity;
  /** The last stream, while there is none. */
  #lost?: Stream;
  #search?: Search;
  #pace = new Pace();
  #cluster: string;
  /** The first that a welcome has stated, or 0. */
  #identity = 0n;
  /** The highest that has welcomed it, or a link that it shares this with. */
  #lineage = { least: 0n };
  #hasBeenWelcomed = false;
  #credentials: CredentialFiles;
  #wasStalled = false;
  #lastId = PARTICIPANT_ID;
  #lastFailure = problem(pb.Code.NO_QUORUM, "no gateway has answered; check the endpoints");
  #isReviewDue = false;
  #timer?: { at: number; handle: NodeJS.Timeout };
  #isClosed = false;

  constructor(
    private readonly settings: Settings,
    private readonly participant?: Participant,
  ) {
    this.#endpoints = new Endpoints(settings.endpoints, !settings.fixedEndpoints);
    this.#cluster = settings.cluster;
    this.#credentials = new CredentialFiles(settings.credentials);
    if (participant) this.#reviewSoon();
  }

  /** Makes one try of a call. `request` is given its id, and the lineage of the stream that it is about to go on. */
  call(deadline: Deadline, request: (id: bigint, lineage: bigint) => Request & { id: bigint }): Promise<Outcome> {
    if (this.#isClosed) return Promise.resolve(CLOSED);
    if (deadline.signal?.aborted) return Promise.resolve(ABORTED);
    this.#lastId += 1n;
    const id = this.#lastId;
    return new Promise((resolve) => {
      let sentOn: Stream | undefined;
      const stopTimer = onDeadline(deadline, () => call.settle(sentOn ? TIMED_OUT : this.#whyNotSent()));
      const call: HeldCall = {
        settle: (outcome) => {
          stopTimer();
          this.#held.delete(call);
          sentOn?.calls.delete(id);
          resolve(outcome);
        },
        sendOn: (stream) => {
          this.#held.delete(call);
          sentOn = stream;
          sendCall(stream, request(id, stream.welcome?.lineage ?? 0n), call);
        },
      };
      if (this.#stream && !this.#stream.unavailable) call.sendOn(this.#stream);
      else this.#held.add(call);
      this.#reviewSoon();
    });
  }

  /** Sends a participant's message. With no stream it is dropped, and a welcome will follow. */
  tell(body: RequestBody): void {
    if (this.#stream?.welcome) this.#stream.send(encodeItem({ id: PARTICIPANT_ID, body }));
  }

  /** Sends what is queued without waiting for the end of this turn of the event loop. */
  flush(): void {
    this.#stream?.flush();
  }

  /** Makes another link to the same cluster, with what this one has learned. */
  onward(): Link {
    const link = new Link({
      ...this.settings,
      endpoints: [...new Set([...this.settings.endpoints, ...this.#endpoints.addresses])],
    });
    link.#cluster = this.#cluster;
    link.#identity = this.#identity;
    link.#lineage = this.#lineage;
    link.#hasBeenWelcomed = this.#hasBeenWelcomed;
    link.#credentials = this.#credentials;
    return link;
  }

  /** Why no call can be sent, if none can. */
  trouble(): pb.Problem | undefined {
    return this.#stream ? this.#stream.unavailable?.problem : this.#lastFailure;
  }

  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#timer?.handle);
    this.#stopSearch(now());
    for (const stream of [this.#stream, ...this.#others]) stream?.close();
    for (const call of this.#held) call.settle(CLOSED);
  }

  #whyNotSent(): Outcome {
    return {
      reply: { case: "problem", value: this.trouble() ?? this.#lastFailure },
      isFinal: true,
    };
  }

  #open(address: string): Stream {
    const { fixedEndpoints, zone, keepaliveTimeoutMs } = this.settings;
    const hello = create(pb.HelloSchema, {
      protocolVersion: PROTOCOL_VERSION,
      cluster: this.#cluster,
      identity: this.#identity,
      lineage: this.#lineage.least,
      isNewcomer: !this.#hasBeenWelcomed,
      allowsDrill: !this.#hasBeenWelcomed && this.#endpoints.areAllDrills(),
      sharesSearch: !fixedEndpoints || this.#endpoints.count > 1,
      wantsPieces: this.#patience.hasMetSilence,
      zone: fixedEndpoints ? "" : zone,
    });
    const keepalive = new Keepalive(keepaliveTimeoutMs, this.#patience, this.participant !== undefined, now());
    return new Stream(address, hello, this.#credentials, keepalive, {
      onReply: (stream, reply, isGreeting) => {
        // A gateway of 0.4.0 does not check, and a hello may have left before the restored cluster's welcome came.
        if (reply.body.case === "welcome" && reply.body.value.lineage < this.#lineage.least) {
          stream.close();
          const why = `${address} serves replicas from before the restore that this program has seen; stop them`;
          return this.#takeEnd(stream, problem(pb.Code.NO_QUORUM, why), now());
        }
        if (isGreeting) this.#takeGreeting(stream, now());
        if (stream === this.#stream) this.#takeReply(stream, reply);
      },
      onFrame: () => this.#reviewSoon(),
      onEnd: (stream, why) => this.#takeEnd(stream, why, now()),
    });
  }

  #takeGreeting(stream: Stream, time: number): void {
    const old = this.#stream;
    // Its hello may have left before the first welcome said which cluster this is.
    if (stream.welcome && !this.#isOfOurCluster(stream.welcome)) {
      stream.close();
      this.#takeEnd(stream, problem(pb.Code.INVALID, `${stream.address} is in another cluster`), time);
    } else if (this.#search?.release(stream, time)) {
      this.#endpoints.noteOutcome(stream.address, undefined);
      if (stream.unavailable && old?.unavailable?.searchSpacingMs) {
        old.send(encodeItem({ body: { case: "reached", value: { address: stream.address } } }));
      }
      if (!old || this.#isBetter(stream, old, time)) this.#moveTo(stream, time);
      else this.#takeSignOfLife(stream, time);
    } else {
      this.#takeSignOfLife(stream, time);
    }
  }

  #isOfOurCluster({ cluster, identity }: pb.Welcome): boolean {
    const hasOtherIdentity = this.#identity !== 0n && identity !== 0n && identity !== this.#identity;
    return !hasOtherIdentity && (this.#cluster === "" || cluster === this.#cluster);
  }

  /** Whether to move to a stream that has just been greeted. */
  #isBetter({ welcome, unavailable }: Stream, old: Stream, time: number): boolean {
    const isElsewhere = welcome !== undefined && welcome.gateway !== old.welcome?.gateway;
    // Moving to a gateway where it has stalled would only begin the frame again, on a link that is no better.
    if (old.isStalled(time)) return isElsewhere && !this.#patience.stalledGateways.has(welcome.gateway);
    // Every gateway is recovering as an outage ends, just when the backlog makes the old one late.
    if (old.isSilent(time)) return unavailable?.problem?.code !== pb.Code.RECOVERING;
    return isElsewhere;
  }

  /** Closes a stream that is not needed. If its gateway is ours and has been restarted, only a ping will show that. */
  #takeSignOfLife(stream: Stream, time: number): void {
    stream.close();
    const current = this.#stream;
    if (current?.address !== stream.address || !stream.welcome || current.keepalive.pingedAt === Infinity) return;
    current.keepalive.noteAlive(time);
    current.ping();
  }

  #moveTo(stream: Stream, time: number): void {
    const old = this.#stream;
    this.#stream = stream;
    this.#lost = undefined;
    this.#takenAt = time;
    this.#endpoints.forgetRefusals();
    if (!stream.unavailable) this.#stopSearch(time);
    if (!old) return;

    const sharedSearch = Boolean(old.unavailable?.searchSpacingMs);
    if (sharedSearch) old.send(encodeItem({ body: { case: "moved", value: {} } }));
    const isSilent = old.isSilent(time);
    if (isSilent) old.keepalive.noteLeftSilent(old.welcome?.gateway, time);
    if (!isSilent && (sharedSearch || old.calls.size > 0)) this.#closeAt(old, time + LINGER);
    else old.close();
  }

  #closeAt(stream: Stream, time: number): void {
    this.#others.add(stream);
    at(time, () => {
      this.#others.delete(stream);
      stream.close();
    }).unref();
  }

  #takeReply(stream: Stream, { id, body }: pb.Reply): void {
    if (id === PARTICIPANT_ID) this.participant?.onMessage(body);
    if (id !== 0n) return;
    if (body.case === "welcome") {
      this.#cluster ||= body.value.cluster;
      this.#identity ||= body.value.identity;
      this.#lineage.least = body.value.lineage;
      this.#hasBeenWelcomed = true;
      this.#endpoints.learn(body.value.addresses);
      this.participant?.onWelcome(body.value);
      for (const call of this.#held) call.sendOn(stream);
    } else if (body.case === "addresses" || (body.case === "unavailable" && !this.#endpoints.hasList)) {
      this.#endpoints.learn(body.value.addresses);
    }
  }

  #takeEnd(stream: Stream, why: pb.Problem, time: number): void {
    this.#reviewSoon();
    if (stream === this.#stream) this.#lose(stream);
    if (!this.#search?.release(stream, time)) return;

    this.#lastFailure = problem(pb.Code.NO_QUORUM, why.detail);
    this.#endpoints.noteOutcome(stream.address, why);
    const refusal = this.#stream ? undefined : this.#endpoints.refusal();
    if (!refusal) return;
    const reply = { case: "problem", value: { ...refusal, holdsEverywhere: true } } as const;
    for (const call of this.#held) call.settle({ reply, isFinal: true });
    // A participant waits for room.
    if (refusal.code !== pb.Code.OVERLOADED) this.participant?.onMessage(reply);
  }

  #lose(stream: Stream): void {
    stream.close();
    this.#stream = undefined;
    this.#lost = stream;
    this.#lastFailure = problem(pb.Code.NO_QUORUM, `${stream.address} was lost, and no other gateway has answered`);
  }

  #reviewSoon(): void {
    if (this.#isReviewDue) return;
    this.#isReviewDue = true;
    // After the sockets have been read, so that an answer which has arrived is not taken for silence.
    setImmediate(() => this.#review(now()));
  }

  #review(time: number): void {
    this.#isReviewDue = false;
    if (this.#isClosed) return;
    const dueAt = Math.min(this.#watchStream(time), this.#advanceSearch(time));
    if (dueAt >= (this.#timer?.at ?? Infinity)) return;

    clearTimeout(this.#timer?.handle);
    const wakeAt = Math.max(dueAt, time);
    const wasSilent = this.#stream?.isSilent(time);
    const wake = () => {
      this.#timer = undefined;
      if (!wasSilent) this.#stream?.keepalive.noteTimer(now() - wakeAt, now());
      this.#reviewSoon();
    };
    this.#timer = { at: wakeAt, handle: at(wakeAt, wake).unref() };
  }

  #need(): Situation["need"] {
    if (this.participant) return "deliveries";
    return this.#held.size > 0 || this.#stream?.calls.size ? "answers" : "nothing";
  }

  /** Pings the gateway, or gives it up. Returns when to look again. */
  #watchStream(time: number): number {
    const stream = this.#stream;
    if (!stream) return Infinity;
    const { keepalive } = stream;
    if (this.#need() !== "nothing") keepalive.noteWaiting(time);
    if (time >= keepalive.pingDueAt()) {
      keepalive.pingedAt = time;
      stream.ping();
    }
    if (time >= keepalive.probeDueAt() && (!stream.isSilent(time) || stream.isStalled(time))) {
      keepalive.noteProbe(time);
      this.#closeAt(this.#open(stream.address), time + PROBE_TIMEOUT);
    }
    this.#patience.hasMetSilence ||= stream.isSilent(time);

    const hasCalls = stream.calls.size > 0;
    const giveUpAt = keepalive.giveUpAt(hasCalls);
    const closeAt = Math.max(
      giveUpAt,
      this.participant && !hasCalls ? keepalive.pingedAt + PARTICIPANT_KEEPS_SILENT_STREAM : 0,
    );
    if (time >= closeAt) {
      keepalive.noteLeftSilent(stream.welcome?.gateway, time);
      this.#lose(stream);
      return Infinity;
    }
    const moments = [keepalive.pingDueAt(), keepalive.probeDueAt(), keepalive.silentAt(hasCalls), giveUpAt, closeAt];
    return Math.min(
      ...[...moments, keepalive.patienceEndsAt(), stream.unavailableFrom].filter((moment) => moment > time),
    );
  }

  #advanceSearch(time: number): number {
    const stream = this.#stream;
    const isStalled = stream?.isStalled(time) ?? false;
    if (this.#wasStalled && !isStalled) {
      // The gateways that it has been passing over will do now.
      this.#stopSearch(time);
      this.#pace = new Pace();
    }
    this.#wasStalled = isStalled;

    if (stream && !stream.goAway && time < stream.unavailableFrom && !stream.isSilent(time)) {
      this.#stopSearch(time);
      return Infinity;
    }
    // A gateway ends a shared search once somebody has found another that serves.
    const isShared = Boolean(stream?.unavailable?.searchSpacingMs);
    const hasNews = this.#search?.isShared === true && !isShared;
    if (hasNews) this.#stopSearch(time);
    if (!this.#search && (hasNews || time >= this.#takenAt + SETTLED_AFTER)) this.#pace = new Pace();

    const { keepaliveTimeoutMs } = this.settings;
    this.#search ??= new Search(this.#endpoints, this.#pace, keepaliveTimeoutMs, (to) => this.#open(to), time, hasNews);
    this.#search.isShared = isShared;
    return this.#search.advance({ need: this.#need(), ...situationOf(stream ?? this.#lost, time) }, time);
  }

  #stopSearch(time: number): void {
    this.#search?.stop(time);
    this.#search = undefined;
  }
}

const CLOSED = failure(pb.Code.INVALID, "the client has been closed");
const ABORTED = failure(pb.Code.INVALID, "the call's signal had been aborted");
const TIMED_OUT = {
  ...failure(pb.Code.OUTCOME_UNKNOWN, "there was no answer in time; try again with the same key"),
  isFinal: true,
};

/** A request that does not encode, or is far too large, is refused here. It would end the stream for every call. */
function sendCall(stream: Stream, request: Request & { id: bigint }, call: HeldCall): void {
  let item: Uint8Array;
  try {
    item = encodeItem(request);
  } catch (error) {
    call.settle(failure(pb.Code.INVALID, messageOf(error)));
    return;
  }
  if (item.length > LARGEST_REQUEST_BYTES) {
    call.settle(failure(pb.Code.TOO_LARGE, `a request's payloads may total 1 MiB, and this has ${item.length} bytes`));
    return;
  }
  stream.calls.set(request.id, call.settle);
  stream.keepalive.noteCall();
  stream.keepalive.noteWaiting(now());
  stream.send(item);
}

/** `stream` is the current one or, if there is none, the last. */
function situationOf(stream: Stream | undefined, time: number): Omit<Situation, "need"> {
  if (!stream) return { hasLostStream: false, pingAfter: 0, slack: 0, spread: 0, sharedSpacing: 0 };
  const { address, goAway, keepalive, isClosed } = stream;
  const notice = isClosed || goAway ? undefined : stream.unavailable;
  const isMerelyUnavailable = notice !== undefined && !stream.isSilent(time);
  const isHeld = !isClosed && time < keepalive.giveUpAt(stream.calls.size > 0);
  const isShared = isMerelyUnavailable && time < keepalive.pingedAt + SHARED_PING_TIMEOUT + keepalive.slack;
  return {
    leaving: { address, tryFirst: goAway?.tryFirst, isHeld, isMerelyUnavailable },
    hasLostStream: isClosed,
    pingAfter: keepalive.pingAfter,
    slack: keepalive.slack,
    spread: notice ? Math.max(notice.problem?.retryAfterMs ?? 0, LEAST_SPREAD) : 0,
    sharedSpacing: isShared ? Math.min(notice.searchSpacingMs, LONGEST_SHARED_SPACING) : 0,
    watched: isShared ? notice.watched?.addresses : undefined,
  };
}
