package example.gavel;

import gavel.v1.Exchange.Assignments;
import gavel.v1.Exchange.OpenWorker;
import gavel.v1.Exchange.Reply;
import gavel.v1.Exchange.Request;
import gavel.v1.Exchange.SessionOpened;
import gavel.v1.Exchange.SessionRefused;
import gavel.v1.Exchange.Welcome;
import gavel.v1.Exchange.WorkerReport;
import gavel.v1.Exchange.WorkerReport.Ending;
import gavel.v1.Types.Problem;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/** A worker's session: when it claims, reports and leaves. Everything here runs on the loop, so no handler delays it. */
final class Session implements Link.Participant {
  private static final int HEARTBEATS_PER_LEASE = 5;
  private static final int ENDINGS_PER_REPORT = 32;
  private static final long CONTESTED_PAUSE_MS = 1000;
  /** With nothing held, a worker that is shutting down waits no longer than this for the cluster. */
  private static final long GOODBYE_MS = 2000;
  /** After the grace, how long the program waits for handlers to stop. */
  private static final long UNWIND_MS = 2000;
  /** Once they have, how long the cluster has to hear of it. */
  private static final long HAND_BACK_MS = 5000;
  private static final long LAST_WORDS_MS = 250;
  private static final long WARN_EVERY_MS = 10_000;
  private static final long RETRY_STOP_NANOS = 100_000_000;

  /** Gives why the worker has stopped, or null if it was asked to. A handler that ignores its stop may keep the session longer. */
  final CompletableFuture<GavelException> exit = new CompletableFuture<>();

  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private final Link link;
  private final Completer completer;
  private final Claimant claimant;
  private final Docket docket;
  private final OpenWorker offer;
  private final List<Ending> unreported = new ArrayList<>();
  private final List<Future<?>> graceTimers = new ArrayList<>();
  private final GavelException broken =
      new GavelException("broken", "a step of the worker's own has failed, as when the JVM runs out of memory; start another", null, null);
  private volatile boolean isBroken;
  private Life life = Life.SERVING;
  /** This stream's cluster lets a worker declare that it ends its own attempts. An older cluster refuses that. */
  private boolean isInvited;
  /** Until the first grant, which may be in a frame with a large job, and so be long on its way. */
  private long leaseMs = 1000;
  private long warnedAt = Loop.now();
  private Future<?> heartbeat;
  private Future<?> contestTimer;
  private Future<?> exitTimer;
  private boolean isUnwound;
  private Future<?> handBackTimer;

  private enum Life { SERVING, DRAINING, LEAVING, OVER }

  /** The offer has the worker's name, queues and slots. */
  Session(Link link, Run.Crew crew, OpenWorker offer) {
    this.link = link;
    this.offer = offer;
    completer = crew.completer();
    claimant = new Claimant(offer.getClaim().getName());
    docket = new Docket(crew, this::reportSoon);
    var watchdog = new Thread(this::stopIfBroken, "gavel-watchdog");
    watchdog.setDaemon(true);
    watchdog.start();
    link.loop.onBreak(() -> {
      isBroken = true;
      LockSupport.unpark(watchdog);
    });
    over.thenRun(() -> LockSupport.unpark(watchdog));
    link.loop.execute(() -> {
      link.join(this);
      keepLease();
    });
  }

  @Override
  public void onWelcome(Welcome welcome) {
    isInvited = welcome.getInvitesToEndAttempts();
    claim();
  }

  @Override
  public void onMessage(Reply reply) {
    if (reply.hasSessionOpened()) {
      takeGrant(reply.getSessionOpened());
    } else if (reply.hasSessionRefused()) {
      takeRefusal(reply.getSessionRefused());
    } else if (reply.hasAssignments()) {
      takeAssignments(reply.getAssignments());
    } else if (reply.hasProblem()) {
      stop(GavelException.of(reply.getProblem(), null));
    }
    leaveIfDone();
  }

  /** Takes no more jobs. Those that still run after the grace are stopped, and get that ending. */
  void drain(long graceMs, Ending afterGrace) {
    if (life == Life.SERVING && !claimant.hasClaimed()) {
      stop(null);
    } else if (life == Life.SERVING) {
      life = Life.DRAINING;
      claim();
      leaveIfDone();
    }
    if (life == Life.DRAINING) {
      graceTimers.add(link.loop.after(graceMs, () -> {
        docket.close();
        docket.runs().forEach(run -> run.stop(afterGrace));
      }));
      graceTimers.add(link.loop.after(graceMs + UNWIND_MS, this::unwind));
    }
  }

  /** To hand a job back frees its key, so a handler that still runs keeps the lease until it stops or the JVM ends. */
  private void unwind() {
    isUnwound = true;
    if (!docket.runs().isEmpty()) {
      var lastAct = new Thread(() -> {
        link.loop.execute(() -> docket.runs().forEach(Run::giveUp));
        over.join();
      }, "gavel-hand-back");
      try {
        Runtime.getRuntime().addShutdownHook(lastAct);
        over.thenRun(() -> Worker.removeShutdownHook(lastAct));
        warn("a handler has not stopped, so the worker keeps its job until it does, or the JVM ends");
        exit.complete(null);
      } catch (IllegalStateException shuttingDown) {
        docket.runs().forEach(Run::giveUp);
      }
    }
    limitHandBack();
  }

  private void limitHandBack() {
    if (isUnwound && handBackTimer == null && docket.runs().isEmpty()) {
      handBackTimer = link.loop.after(HAND_BACK_MS, this::leaveUnanswered);
    }
  }

  /** A session that has lost a step could hold its jobs for ever. This tries until there is memory enough to end it. */
  private void stopIfBroken() {
    while (!over.isDone()) {
      if (!isBroken) {
        LockSupport.park();
        continue;
      }
      try {
        link.loop.execute(() -> stop(broken));
      } catch (Error stillFull) {
        isBroken = true;
      }
      LockSupport.parkNanos(RETRY_STOP_NANOS);
    }
  }

  private void claim() {
    if (life == Life.SERVING || life == Life.DRAINING) {
      Loop.cancel(contestTimer);
      link.tell(Request.newBuilder().setOpenWorker(offer.toBuilder().setClaim(claimant.nextClaim())
          .setSlots(life == Life.SERVING ? offer.getSlots() : 0).setReceived(docket.received()).setEndsAttempts(isInvited)));
    }
  }

  private void keepLease() {
    Loop.cancel(heartbeat);
    heartbeat = link.loop.after(leaseMs / HEARTBEATS_PER_LEASE, () -> {
      keepLease();
      if (claimant.hasClaimed()) {
        tell(WorkerReport.newBuilder());
      }
      Problem trouble = link.trouble();
      if (trouble == null) {
        warnedAt = Loop.now();
      } else if (Loop.now() - warnedAt >= WARN_EVERY_MS) {
        warnedAt = Loop.now();
        warn("the worker is looking for a gateway that serves: " + trouble.getDetail());
      }
    });
  }

  private void takeGrant(SessionOpened grant) {
    String objection = claimant.takeGrant(grant);
    if (objection != null) {
      stop(new GavelException("quarantined", objection, null, null));
      return;
    } else if (life == Life.LEAVING) {
      return;
    }
    if (grant.getLeaseMs() != leaseMs) {
      leaseMs = grant.getLeaseMs();
      keepLease();
    }
    if (!docket.isOf(grant.getSession())) {
      endSession();
    }
    docket.open(grant);
    isInvited |= grant.getInvitesToEndAttempts();
    if (grant.getInvitesToEndAttempts() && claimant.isLatestGranted()) {
      claim();
    }
  }

  private void takeRefusal(SessionRefused refusal) {
    if (life == Life.LEAVING) {
      stop(null);
      return;
    }
    switch (claimant.takeRefusal(refusal)) {
      case START_AFRESH -> {
        if (docket.holdsAny()) {
          warn("the worker's session has expired, so its jobs are abandoned");
        }
        endSession();
        claim();
      }
      case CLAIM -> claim();
      case CLAIM_LATER -> {
        Loop.cancel(contestTimer);
        contestTimer = link.loop.after(CONTESTED_PAUSE_MS, this::claim);
      }
      case STOP -> stop(new GavelException("replaced",
          "another process has taken the name \"" + offer.getClaim().getName() + "\"; give each its own", null, null));
      default -> { }
    }
  }

  private void takeAssignments(Assignments message) {
    if (claimant.admit(message.getCluster(), message.getEpoch()) && docket.isOf(message.getSession())) {
      boolean isNewlyInvited = message.getInvitesToEndAttempts() && !isInvited;
      isInvited |= isNewlyInvited;
      if (docket.assign(message) || isNewlyInvited) {
        claim();
      }
    }
  }

  private void endSession() {
    docket.reset();
    unreported.clear();
  }

  private void reportSoon(Ending ending) {
    if (unreported.isEmpty()) {
      link.loop.execute(() -> {
        for (int i = 0; i < unreported.size(); i += ENDINGS_PER_REPORT) {
          tell(WorkerReport.newBuilder().addAllEndings(unreported.subList(i, Math.min(i + ENDINGS_PER_REPORT, unreported.size()))));
        }
        unreported.clear();
      });
    }
    unreported.add(ending);
    limitHandBack();
  }

  private void tell(WorkerReport.Builder report) {
    link.tell(Request.newBuilder().setWorkerReport(report));
  }

  private void leaveIfDone() {
    if (life != Life.DRAINING) {
      return;
    } else if (docket.holdsAny()) {
      Loop.cancel(exitTimer);
      exitTimer = null;
      return;
    }
    exitTimer = exitTimer == null ? link.loop.after(GOODBYE_MS, this::stopWaiting) : exitTimer;
    // An earlier claim's grant may be followed by more jobs.
    if (claimant.isLatestGranted() && !docket.awaitsAny()) {
      life = Life.LEAVING;
      Loop.cancel(heartbeat);
      tell(WorkerReport.newBuilder().setGoodbye(true));
    }
  }

  private void stopWaiting() {
    if (docket.awaitsAny()) {
      exitTimer = null;
      docket.close();
    } else {
      leaveUnanswered();
    }
  }

  /** Jobs may be stuck on their way here, ahead of the last grant. The cluster ignores numbers that it has not dispatched. */
  private void leaveUnanswered() {
    if (life != Life.DRAINING || claimant.isLatestGranted()) {
      stop(null);
      return;
    }
    life = Life.LEAVING;
    docket.close();
    Ending unheard = Endings.notStarted("the worker was stopping");
    for (int slot = 1; slot <= offer.getSlots(); slot++) {
      reportSoon(unheard.toBuilder().setDispatch(docket.position() + slot).build());
    }
    link.loop.execute(() -> tell(WorkerReport.newBuilder().setGoodbye(!docket.holdsAny())));
    link.loop.after(LAST_WORDS_MS, () -> stop(null));
  }

  private void stop(GavelException why) {
    if (!over.isDone()) {
      life = Life.OVER;
      Loop.cancel(heartbeat);
      graceTimers.forEach(Loop::cancel);
      Loop.cancel(handBackTimer);
      endSession();
      completer.close();
      link.close();
      exit.complete(why);
      over.complete(null);
    }
  }

  /** A log's appender may block. */
  private static void warn(String message) {
    Loop.OTHERS.execute(() -> Loop.LOG.log(Level.WARNING, message));
  }
}
