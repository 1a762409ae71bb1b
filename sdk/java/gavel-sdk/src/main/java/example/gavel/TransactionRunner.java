package example.gavel;

import java.lang.System.Logger.Level;
import java.sql.SQLException;

/** Makes attempts at a transaction with branches, until its key has an outcome or trying again cannot help. */
final class TransactionRunner {
  private static final long FIRST_BACKOFF_MS = 4;
  private static final long LONGEST_BACKOFF_MS = 200;

  private final Client client;
  /** Empty if each attempt makes its own. */
  private final String key;

  TransactionRunner(Client client, String key) {
    this.client = client;
    this.key = key;
  }

  Transaction run(OpenTransaction.Work work) throws SQLException {
    long deadline = client.deadline();
    Transaction earlier = outcomeOnRecord();
    for (long backoff = FIRST_BACKOFF_MS; earlier == null; backoff = Math.min(2 * backoff, LONGEST_BACKOFF_MS)) {
      var attempt = new OpenTransaction(client, key);
      try (attempt) {
        work.run(attempt);
        return attempt.outcome == null ? attempt.commit() : attempt.outcome;
      } catch (SQLException | RuntimeException failure) {
        if (attempt.outcome != null) {
          // Thrown on, a callback's refusal would pass for the transaction's own.
          Loop.LOG.log(Level.ERROR, "transaction " + attempt.outcome.key() + " has committed, but a step after it failed", failure);
          return attempt.outcome;
        } else if (attempt.mayCommit) {
          throw failure;
        }
        earlier = outcomeAfter(attempt, failure);
        boolean mayPass = attempt.isDoomed || attempt.hasVictim() || Branch.isConflict(failure);
        if (earlier == null && !(mayPass && !attempt.hasFate(Branch.Fate.UNPROVEN) && pause(backoff, deadline))) {
          if (failure instanceof OutcomeUnknownException) {
            // It is a call's within the work. Under that call's key, a retry would pass for done.
            throw new OutcomeUnknownException("it was rolled back, since a call within its work went unanswered; try again",
                key.isEmpty() ? Client.newKey() : key, failure);
          }
          throw failure;
        }
        attempt.withdrawCompletion();
      }
    }
    return earlier;
  }

  /** Another attempt's commit may be the very reason for a failure, as when both insert one row. */
  private Transaction outcomeAfter(OpenTransaction attempt, Exception failure) {
    // Some of this attempt may have committed, which no other's outcome must hide.
    if (attempt.hasFate(Branch.Fate.ENDED_EARLY)) {
      throw new RefusedException("invalid", OpenTransaction.ENDED_EARLY, key.isEmpty() ? null : key, failure);
    }
    Transaction earlier;
    try {
      earlier = outcomeOnRecord();
    } catch (GavelException e) {
      throw new OutcomeUnknownException("this attempt has failed, and reading its key gave " + e.getMessage(), key, failure);
    }
    if (earlier != null && attempt.hasFate(Branch.Fate.UNPROVEN)) {
      throw new OutcomeUnknownException("this attempt lost a connection, and another has an outcome; try again", key, failure);
    }
    return earlier;
  }

  /** Null if the key is free, or was left out. */
  private Transaction outcomeOnRecord() {
    try {
      return key.isEmpty() ? null : OpenTransaction.onceVisible(client.getTransaction(key, Transaction.Wait.APPLIED).asDuplicate());
    } catch (GavelException e) {
      if (e.code().equals("not_found")) {
        return null;
      }
      throw e;
    }
  }

  /** Returns whether there is time for another attempt. */
  private static boolean pause(long backoff, long deadline) {
    try {
      Thread.sleep(Loop.jitter(backoff, 0.5, 1));
      return Loop.now() < deadline;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
