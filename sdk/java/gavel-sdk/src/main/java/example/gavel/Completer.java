package example.gavel;

import gavel.v1.Exchange.WorkerReport.Ending;
import gavel.v1.Types;
import gavel.v1.Types.TransactionState;
import java.lang.System.Logger.Level;
import java.util.Set;

/** Sends the transactions that complete jobs. One has no deadline of its own: the end of its attempt stops it. */
final class Completer {
  /** How long each call lasts. A shard that has never joined gets only one, since its name may be a mistake. */
  private static final long ROUND_MS = 60_000;
  private static final Set<String> PASSING = Set.of("no_quorum", "recovering", "shard_unavailable", "overloaded", "conflict");
  private static final Set<String> HOPELESS = Set.of("invalid", "too_large", "key_reused");

  private final Link sessionLink;
  /** Keeps large transactions from delaying heartbeats. It connects when it is first needed. */
  private final Link ownLink;

  Completer(Link sessionLink, Link ownLink) {
    this.sessionLink = sessionLink;
    this.ownLink = ownLink;
  }

  void close() {
    ownLink.loop.execute(ownLink::close);
  }

  /**
   * Runs on the attempt's thread, until that is interrupted. A new key never repeats an effect: of the transactions
   * that name one attempt, at most one commits.
   */
  Ending complete(Types.TransactionSpec spec) throws InterruptedException {
    ownLink.loop.execute(() -> ownLink.follow(sessionLink.welcome));
    Link link = ownLink;
    var unanswered = new Unanswered();
    String key = null;
    boolean isKeyNew = true;
    boolean isInDoubt = false;

    for (long pause = 20;; pause = Math.min(2 * pause, 1000)) {
      key = isKeyNew ? Client.newKey() : key;
      try {
        var subject = Wire.submitTransaction(spec.toBuilder().setKey(key).build(), Transaction.Wait.DECIDED, isKeyNew);
        Types.Transaction answer = new Call(link, unanswered, subject, Loop.now() + ROUND_MS).await(true).getTransaction();
        if (answer.getState() == TransactionState.TRANSACTION_STATE_COMMITTED) {
          return Ending.newBuilder().setResult(spec.getCompletes().getResult()).build();
        }
        isInDoubt = answer.getState() != TransactionState.TRANSACTION_STATE_ABORTED;
        if (!isInDoubt && !answer.getRetryable()) {
          return Endings.error("transaction " + key + " has not committed: " + Transaction.reasonOf(answer));
        }
        isKeyNew = !isInDoubt;
      } catch (GavelException e) {
        isKeyNew = e.code().equals("key_expired");
        if (e.refusesConnection) {
          // That is no fault of the job, and the session's own connection may still be good.
          link = sessionLink;
        }
        if (!(e instanceof RefusedException)) {
          isInDoubt = true;
        } else if (!e.refusesConnection && (!PASSING.contains(e.code()) || e.getMessage().contains("\" has not joined"))) {
          return afterRefusal(e, isInDoubt);
        }
        if (!Thread.currentThread().isInterrupted()) {
          Loop.LOG.log(Level.WARNING, "the Finish of job \"{0}\" is sent again: {1}", spec.getCompletes().getJobKey(), e);
        }
      }
      Thread.sleep(Loop.jitter(pause, 0.5, 1.5));
    }
  }

  private static Ending afterRefusal(GavelException refusal, boolean isInDoubt) {
    if (isInDoubt && !refusal.code().equals("key_reused")) {
      return Endings.unknown("a try of its Finish went unanswered, and the last got " + refusal.getMessage());
    }
    return HOPELESS.contains(refusal.code())
        ? Endings.permanentError("the handler ran, but its Finish can never work: " + refusal.getMessage())
        : Endings.error("its Finish was refused: " + refusal.getMessage());
  }
}
