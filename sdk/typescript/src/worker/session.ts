/** A worker's session: when it claims, reports and leaves. It runs on a thread of its own. See docs/reference/protocol/workers.md. */

import { Link, type Participant } from "../link/link.js";
import { lookUpAhead } from "../link/names.js";
import type * as pb from "../pb.js";
import { at, now } from "../time.js";
import { Claimant } from "./claimant.js";
import { Completer } from "./completion.js";
import { Dispatches } from "./dispatches.js";
import {
  type Ending,
  type Exit,
  HAND_BACK_WITHIN,
  LOOP_CHECK_EVERY,
  type SessionSettings,
  STOPPING,
  type ToHandlers,
  type ToSession,
} from "./mail.js";
import { Runs } from "./runs.js";

const HEARTBEATS_PER_LEASE = 5;
/** Until the first grant, which may be in a frame with a large job, and so be long on its way. */
const ASSUMED_LEASE = 1000;
const ENDINGS_PER_REPORT = 32;
const CONTESTED_PAUSE = 1000;
/** A worker whose event loop has been held for this long gets no more jobs, and loses those that it has not begun. */
const BUSY_AFTER = 3000;
/** With nothing held, a worker that is shutting down waits no longer than this for the cluster. */
const GOODBYE_WITHIN = 2000;
/** After the grace, how long the program waits for handlers to stop. */
const UNWIND_WITHIN = 2000;
const LAST_WORDS_WITHIN = 250;
const WARN_EVERY = 10_000;

export class Session implements Participant {
  readonly #link: Link;
  readonly #claimant: Claimant;
  readonly #completer: Completer;
  readonly #runs: Runs;
  readonly #dispatches: Dispatches;
  readonly #unreported: { dispatch: bigint; outcome: Ending }[] = [];
  #life: "serving" | "draining" | "leaving" | "over" = "serving";
  #leaseMs = ASSUMED_LEASE;
  #heartbeats?: NodeJS.Timeout;
  #contestTimer?: NodeJS.Timeout;
  #exitTimer?: NodeJS.Timeout;
  #isUnwound = false;
  #handBackTimer?: NodeJS.Timeout;
  #loopTurns = 0;
  /** Counted in checks, and not by the clock, so that a pause of the whole process does not count. */
  #loopHeldFor = 0;

  constructor(
    private readonly settings: SessionSettings,
    private readonly post: (message: ToHandlers) => void,
  ) {
    this.#link = new Link(settings.connection, this);
    this.#claimant = new Claimant(settings.name);
    this.#completer = new Completer(this.#link, (message) => this.#log(message));
    this.#runs = new Runs(post, (number, ending) => this.#dispatches.end(number, ending), this.#completer);
    this.#dispatches = new Dispatches(this.#runs, (number, ending) => this.#reportSoon(number, ending));
    setInterval(() => this.#checkLoop(), LOOP_CHECK_EVERY);
    setInterval(() => this.#warnIfCutOff(), WARN_EVERY);
  }

  take(message: ToSession): void {
    if (message.do === "end") this.#runs.noteOutcome(message.run, message.outcome);
    else if (message.do === "begin") this.#runs.noteBeginning(message.run, this.#leaseMs);
    else if (message.do === "shutdown") this.#drain();
    else this.#unwind(true);
    if (this.#isUnwound) this.#unwind(false);
  }

  onWelcome(welcome: pb.Welcome): void {
    this.#dispatches.isInvited = welcome.invitesToEndAttempts;
    this.#claim();
    if (!this.#heartbeats) this.#keepLease();
    const { endpoints, fixedEndpoints } = this.settings.connection;
    void lookUpAhead([...endpoints, ...(fixedEndpoints ? [] : welcome.addresses)]);
  }

  onMessage(message: pb.Reply["body"]): void {
    if (message.case === "sessionOpened") this.#takeGrant(message.value);
    else if (message.case === "sessionRefused") this.#takeRefusal(message.value);
    else if (message.case === "assignments") this.#takeAssignments(message.value);
    else if (message.case === "problem") this.#exit(message.value);
    this.#leaveIfDone();
  }

  get #isBusy(): boolean {
    return this.#loopHeldFor >= BUSY_AFTER;
  }

  #claim(): void {
    if (this.#life === "leaving" || this.#life === "over") return;
    clearTimeout(this.#contestTimer);
    const { queues, slots } = this.settings;
    this.#link.tell({
      case: "openWorker",
      value: {
        claim: this.#claimant.nextClaim(),
        queues,
        slots: this.#life === "serving" && !this.#isBusy ? slots : 0,
        received: this.#dispatches.received(),
        endsAttempts: this.#dispatches.isInvited,
      },
    });
  }

  #keepLease(): void {
    clearInterval(this.#heartbeats);
    const beat = () => this.#link.tell({ case: "workerReport", value: {} });
    this.#heartbeats = setInterval(beat, this.#leaseMs / HEARTBEATS_PER_LEASE);
  }

  #takeGrant(grant: pb.SessionOpened): void {
    const why = this.#claimant.takeGrant(grant);
    if (why) {
      this.#exit(why);
      return;
    }
    if (Number(grant.leaseMs) !== this.#leaseMs) {
      this.#leaseMs = Number(grant.leaseMs);
      this.#keepLease();
    }
    // Numbers begin again with each session.
    if (grant.session !== this.#dispatches.session) this.#endSession();
    this.#dispatches.open(grant);
    if (grant.invitesToEndAttempts && this.#claimant.isLatestGranted) this.#claim();
  }

  #takeRefusal(refusal: pb.SessionRefused): void {
    if (this.#life === "leaving") {
      this.#exit();
      return;
    }
    const reaction = this.#claimant.takeRefusal(refusal);
    if (reaction === "start afresh") {
      if (this.#dispatches.holdsAny) this.#log("the worker's session has expired, so its jobs are abandoned");
      this.#endSession();
      this.#claim();
    } else if (reaction === "claim") {
      this.#claim();
    } else if (reaction === "claim later") {
      clearTimeout(this.#contestTimer);
      this.#contestTimer = setTimeout(() => this.#claim(), CONTESTED_PAUSE);
    } else if (reaction !== "ignore") {
      this.#exit(reaction);
    }
  }

  #takeAssignments(message: pb.Assignments): void {
    if (this.#claimant.admit(message.cluster, message.epoch) && this.#dispatches.assign(message)) this.#claim();
  }

  #endSession(): void {
    this.#dispatches.close();
    this.#unreported.length = 0;
  }

  #reportSoon(dispatch: bigint, outcome: Ending): void {
    if (this.#unreported.push({ dispatch, outcome }) > 1) return;
    setImmediate(() => {
      while (this.#unreported.length > 0) {
        this.#link.tell({ case: "workerReport", value: { endings: this.#unreported.splice(0, ENDINGS_PER_REPORT) } });
      }
      this.#link.flush();
    });
  }

  #checkLoop(): void {
    const wasBusy = this.#isBusy;
    const turns = Atomics.load(this.settings.loopTurns, 0);
    this.#loopHeldFor = turns === this.#loopTurns ? this.#loopHeldFor + LOOP_CHECK_EVERY : 0;
    this.#loopTurns = turns;

    // The claim goes first, or the jobs would come straight back.
    if (this.#isBusy !== wasBusy && this.#claimant.hasClaimed) this.#claim();
    if (this.#isBusy) this.#runs.takeBackUnbegun("the worker's event loop was held");
  }

  #warnIfCutOff(): void {
    const trouble = this.#link.trouble();
    if (trouble) this.#log(`the worker is looking for a gateway that serves: ${trouble.detail}`);
  }

  #log(message: string): void {
    this.post({ do: "log", message });
  }

  #drain(): void {
    if (this.#life !== "serving") return;
    this.#life = "draining";
    if (!this.#claimant.hasClaimed) {
      this.#exit();
      return;
    }
    this.#claim();
    this.#leaveIfDone();

    const graceEndsAt = now() + this.settings.graceMs;
    if (graceEndsAt === Infinity) return;
    at(graceEndsAt, () => {
      this.#runs.interruptAll();
      this.#dispatches.declineAnnounced();
    });
    at(graceEndsAt + UNWIND_WITHIN, () => {
      this.#unwind(false);
      if (this.#runs.hasAny) this.post({ do: "linger" });
    });
  }

  /** To hand a job back frees its key, so a handler that still runs keeps the lease until it stops or the process ends. */
  #unwind(isProcessEnding: boolean): void {
    this.#isUnwound = true;
    this.#runs.giveUp(isProcessEnding);
    if (!this.#runs.hasAny) this.#handBackTimer ??= setTimeout(() => this.#leaveUnanswered(), HAND_BACK_WITHIN);
  }

  #leaveIfDone(): void {
    if (this.#life !== "draining") return;
    if (this.#dispatches.holdsAny) {
      clearTimeout(this.#exitTimer);
      this.#exitTimer = undefined;
      return;
    }
    this.#exitTimer ??= setTimeout(() => this.#stopWaiting(), GOODBYE_WITHIN);
    // An earlier claim's grant may be followed by more jobs.
    if (!this.#claimant.isLatestGranted || this.#dispatches.awaitsAny) return;
    this.#life = "leaving";
    clearInterval(this.#heartbeats);
    this.#link.tell({ case: "workerReport", value: { goodbye: true } });
  }

  #stopWaiting(): void {
    this.#exitTimer = undefined;
    if (this.#dispatches.awaitsAny) this.#dispatches.declineAnnounced();
    else this.#leaveUnanswered();
  }

  /** Jobs may be stuck on their way here, ahead of the last grant. The cluster ignores numbers that it has not dispatched. */
  #leaveUnanswered(): void {
    if (this.#life !== "draining" || this.#claimant.isLatestGranted) {
      this.#exit();
      return;
    }
    this.#life = "leaving";
    this.#runs.interruptAll();
    for (let slot = 1n; slot <= this.settings.slots; slot++) {
      this.#reportSoon(this.#dispatches.position + slot, { case: "notStarted", value: STOPPING });
    }
    setImmediate(() => this.#link.tell({ case: "workerReport", value: { goodbye: !this.#dispatches.holdsAny } }));
    setTimeout(() => this.#exit(), LAST_WORDS_WITHIN);
  }

  #exit(why?: Exit): void {
    if (this.#life === "over") return;
    this.#life = "over";
    clearInterval(this.#heartbeats);
    this.#endSession();
    this.#completer.close();
    this.#link.close();
    this.post({ do: "exit", why });
    Atomics.store(this.settings.isOver, 0, 1);
    Atomics.notify(this.settings.isOver, 0);
  }
}
