package example.gavel;

/** One token bucket for the whole process, so that retries cannot sustain an overload. */
final class RetryBudget {
  private static final double CAPACITY = 64;
  private static final double EARNED_PER_SUCCESS = 0.25;
  private static final double EARNED_PER_MS = 4 / 1000.0;
  /** What calls that have backed off for long leave to newer ones. */
  private static final double RESERVE = 8;

  private static double tokens = CAPACITY;
  private static long filledAt = Loop.now();

  private RetryBudget() {}

  /** A call that took a token returns one. */
  static synchronized void noteSuccess(boolean tookToken) {
    tokens = Math.min(tokens + EARNED_PER_SUCCESS + (tookToken ? 1 : 0), CAPACITY);
  }

  static synchronized boolean take(boolean hasWaitedLong) {
    long now = Loop.now();
    tokens = Math.min(tokens + (now - filledAt) * EARNED_PER_MS, CAPACITY);
    filledAt = now;
    if (tokens < 1 + (hasWaitedLong ? RESERVE : 0)) {
      return false;
    }
    tokens--;
    return true;
  }
}
