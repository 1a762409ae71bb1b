package example.gavel;

import gavel.v1.Exchange.Reply;
import gavel.v1.Exchange.Request;
import gavel.v1.Types.Code;
import gavel.v1.Types.Problem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Sends a request until it has an answer, and never passes an unknown outcome off as a refusal. */
final class Call {
  private static final long FIRST_BACKOFF_MS = 20;
  private static final long LONGEST_BACKOFF_MS = 1000;
  /** The state so far is asked for this long before the deadline. */
  private static final long ANSWER_MARGIN_MS = 250;

  final CompletableFuture<Reply> result = new CompletableFuture<>();
  /** How much of the link's window it takes. */
  final int weight;
  Stream sentOn;
  long id;

  private final Link link;
  private final Unanswered unanswered;
  private final Subject subject;
  private final long deadline;
  private Future<?> deadlineTimer;
  /** Set during a pause, with the problem that led to it. */
  private Future<?> pauseTimer;
  private Problem lastProblem;
  private long backoff = FIRST_BACKOFF_MS;
  private long lineage;
  private boolean isInDoubt;
  private boolean hasLostStream;
  private boolean tookToken;

  /**
   * What a call asks.
   *
   * @param writes the keys that it may use up. A read has none
   * @param request makes the request, from the time for which it may wait
   */
  record Subject(String key, Supplier<List<String>> writes, Reply.BodyCase answer, int weight,
      LongFunction<Request.Builder> request) {}

  Call(Link link, Unanswered unanswered, Subject subject, long deadline) {
    this.link = link;
    this.unanswered = unanswered;
    this.subject = subject;
    this.deadline = deadline;
    weight = subject.weight();
    link.loop.execute(() -> {
      deadlineTimer = link.loop.after(deadline - Loop.now(), this::expire);
      link.submit(this);
    });
  }

  /** Ends it now, as at its deadline. */
  void giveUp() {
    link.loop.execute(this::expire);
  }

  /** An interrupt stays set. If {@code obeysInterrupt}, it also gives the call up. */
  Reply await(boolean obeysInterrupt) {
    boolean wasInterrupted = false;
    try {
      while (true) {
        try {
          return result.get();
        } catch (InterruptedException e) {
          wasInterrupted = true;
          if (obeysInterrupt) {
            giveUp();
          }
        } catch (ExecutionException e) {
          throw (GavelException) e.getCause().fillInStackTrace();
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  Request requestOn(Stream stream, long newId, long latestLineage) {
    sentOn = stream;
    id = newId;
    lineage = isInDoubt ? lineage : unanswered.lineageFor(subject, latestLineage);
    long left = Math.max(deadline - Loop.now(), 0);
    return subject.request().apply(left - Math.min(ANSWER_MARGIN_MS, left / 2)).setId(id).setLineage(lineage).build();
  }

  void take(Reply reply) {
    if (reply.getBodyCase() == subject.answer()) {
      RetryBudget.noteSuccess(tookToken);
      deadlineTimer.cancel(false);
      result.complete(reply);
      return;
    }
    Problem problem = reply.hasProblem() ? reply.getProblem()
        : GavelException.problem(Code.CODE_UNSPECIFIED, "the answer was of the wrong kind");
    noteDoubt(problem);
    if (GavelException.isRetryable(problem)) {
      pause(problem);
    } else {
      fail(problem, false);
    }
  }

  /** Its stream has ended. */
  void lose(Problem why) {
    Problem problem = GavelException.problem(Code.CODE_OUTCOME_UNKNOWN, why.getDetail() + "; try again with the same key");
    noteDoubt(problem);
    if (hasLostStream) {
      pause(problem);
    } else {
      // The wait for the next stream is backoff enough.
      hasLostStream = true;
      link.submit(this);
    }
  }

  void refuseConnection(Problem refusal) {
    fail(refusal, true);
  }

  private void expire() {
    if (!result.isDone()) {
      Problem problem = pauseTimer == null ? link.withdraw(this) : lastProblem;
      noteDoubt(problem);
      fail(problem, false);
    }
  }

  private void noteDoubt(Problem problem) {
    if (GavelException.isUnknown(problem) && !isInDoubt) {
      isInDoubt = true;
      unanswered.note(subject, lineage);
    }
  }

  private void pause(Problem problem) {
    boolean hasWaitedLong = backoff == LONGEST_BACKOFF_MS;
    long asked = Integer.toUnsignedLong(problem.getRetryAfterMs());
    long pause = Math.max(Loop.jitter(backoff, 0.5, 1), Loop.jitter(asked, 1, 1.5));
    // A try so close to the deadline would only turn a clear refusal into doubt.
    if (Loop.now() + pause + backoff / 2 >= deadline) {
      fail(problem, false);
      return;
    }
    backoff = Math.min(2 * backoff, LONGEST_BACKOFF_MS);
    lastProblem = problem;
    pauseTimer = link.loop.after(pause, () -> {
      pauseTimer = null;
      boolean needsToken = problem.getCode() == Code.CODE_OVERLOADED;
      if (needsToken && !RetryBudget.take(hasWaitedLong)) {
        pause(problem);
      } else {
        tookToken |= needsToken;
        link.submit(this);
      }
    });
  }

  private void fail(Problem problem, boolean refusesConnection) {
    Loop.cancel(deadlineTimer);
    Loop.cancel(pauseTimer);
    GavelException error = GavelException.of(problem, subject.key());
    if (isInDoubt && (refusesConnection || !holdsForEarlierTries(problem))) {
      String detail = "an earlier try went unanswered, and the last got " + error.getMessage();
      error = new OutcomeUnknownException(detail + "; try again with the same key", subject.key(), null);
    }
    error.refusesConnection = refusesConnection;
    result.completeExceptionally(error);
  }

  private boolean holdsForEarlierTries(Problem problem) {
    boolean isRead = subject.writes().get().isEmpty();
    return switch (problem.getCode()) {
      case CODE_OUTCOME_UNKNOWN, CODE_KEY_REUSED, CODE_TOO_LARGE, CODE_ATTEMPT_SUPERSEDED -> true;
      case CODE_KEY_EXPIRED -> isRead || !problem.getEndsAtReopen();
      case CODE_NOT_FOUND -> isRead;
      default -> false;
    };
  }
}
