package example.gavel.spring;

import example.gavel.Client;
import example.gavel.GavelException;
import example.gavel.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;

/**
 * Empties an ORM's caches for as long as the adapters may yet commit a transaction that it was not told of. Until then a
 * reader still finds the old row in the database, and would leave it in the cache.
 */
final class StaleCaches {
  /** By then a request that has not reached the cluster is too old for it to take. */
  private static final Duration LATEST_ARRIVAL = Duration.ofMinutes(1);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final int MOST_WATCHED = 100_000;

  private final Client client;
  private final Queue<Doubt> doubts = new ArrayDeque<>();

  private record Doubt(String key, Runnable evict, Instant since) {}

  StaleCaches(Client client) {
    this.client = client.withDeadline(Duration.ofSeconds(1));
  }

  synchronized void watch(String key, Runnable evict) {
    // Beyond the limit, a transaction counts on the evictions for those before it.
    if (doubts.size() < MOST_WATCHED && doubts.add(new Doubt(key, evict, Instant.now())) && doubts.size() == 1) {
      var thread = new Thread(this::evictUntilKnown, "gavel-caches");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void evictUntilKnown() {
    for (Doubt doubt = first(); doubt != null;) {
      boolean isKnown = isKnown(doubt);
      try {
        doubt.evict().run();
      } catch (RuntimeException closed) {
        isKnown = true;
      }
      if (!isKnown) {
        LockSupport.parkNanos(PAUSE.toNanos());
      }
      doubt = next(isKnown);
    }
  }

  private synchronized Doubt first() {
    return doubts.peek();
  }

  private synchronized Doubt next(boolean isFirstKnown) {
    Doubt first = doubts.remove();
    if (!isFirstKnown) {
      doubts.add(first);
    }
    return doubts.peek();
  }

  private boolean isKnown(Doubt doubt) {
    try {
      Transaction found = client.getTransaction(doubt.key(), Transaction.Wait.APPLIED);
      return found.applied() || found.state() == Transaction.State.ABORTED
          || found.parts().stream().anyMatch(Transaction.Part::writtenOff);
    } catch (GavelException e) {
      return e.code().matches("not_found|key_expired") && Instant.now().isAfter(doubt.since().plus(LATEST_ARRIVAL));
    }
  }
}
