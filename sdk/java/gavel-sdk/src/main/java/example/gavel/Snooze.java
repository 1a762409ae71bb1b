package example.gavel;

import java.time.Duration;

/** A handler throws this to run its job again later, which costs no attempt. */
public final class Snooze extends RuntimeException {
  private final long millis;

  /** The cluster waits ten years at most. */
  public Snooze(Duration delay) {
    super("snooze for " + delay);
    millis = Math.min(Wire.millis("a snooze", delay), Duration.ofDays(3650).toMillis());
  }

  /** How long the job waits. */
  public Duration delay() {
    return Duration.ofMillis(millis);
  }
}
