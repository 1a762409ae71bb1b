package example.gavel;

import gavel.v1.Types;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/** A job to enqueue, with the options of docs/guides/jobs.md. Each method gives a changed copy. */
public final class JobSpec {
  private final Types.JobSpec options;
  private final Given payload;

  private JobSpec(Types.JobSpec.Builder options, Given payload) {
    this.options = options.build();
    this.payload = payload;
  }

  /** A payload that is a {@code byte[]} travels as it is, and any other as JSON. A later change to it is not sent. */
  public static JobSpec of(String queue, Object payload) {
    return new JobSpec(Types.JobSpec.newBuilder().setQueue(Wire.text("a queue", queue)), new Given(payload));
  }

  /** The idempotency key. Without one, each call makes its own. */
  public JobSpec key(String key) {
    return new JobSpec(options.toBuilder().setKey(Wire.text("a key", key)), payload);
  }

  /** Within a queue, higher starts first. */
  public JobSpec priority(int priority) {
    return new JobSpec(options.toBuilder().setPriority(priority), payload);
  }

  /** Counted from when the job is enqueued. */
  public JobSpec delay(Duration delay) {
    return new JobSpec(options.toBuilder().setDelayMs(Wire.millis("delay", delay)), payload);
  }

  /** The job does not start before this, by the cluster's clock. */
  public JobSpec runAt(Instant time) {
    long millis = Wire.millis("runAt, since 1970,", Duration.between(Instant.EPOCH, time));
    return new JobSpec(options.toBuilder().setRunAtMs(millis), payload);
  }

  /** The limit on one attempt. */
  public JobSpec timeout(Duration timeout) {
    return new JobSpec(options.toBuilder().setTimeoutMs(Wire.millis("timeout", timeout)), payload);
  }

  /** By default, 10. */
  public JobSpec maxAttempts(int attempts) {
    return new JobSpec(options.toBuilder().setMaxAttempts(positive("maxAttempts", attempts)), payload);
  }

  /** The wait after the first failure, doubled after each later one. By default, 1 s. */
  public JobSpec backoff(Duration backoff) {
    return new JobSpec(options.toBuilder().setBackoffMs(Wire.millis("backoff", backoff)), payload);
  }

  /** The job never starts a second time unless it snoozes, even if its worker vanishes. */
  public JobSpec atMostOnce() {
    return new JobSpec(options.toBuilder().setAtMostOnce(true), payload);
  }

  /** Jobs that share one start in the order in which they were saved. */
  public JobSpec concurrencyKey(String key) {
    return new JobSpec(options.toBuilder().setConcurrencyKey(Wire.text("concurrencyKey", key)), payload);
  }

  /** How many jobs of its concurrency key may be under way at once. By default, 1. */
  public JobSpec concurrencyLimit(int limit) {
    return new JobSpec(options.toBuilder().setConcurrencyLimit(positive("concurrencyLimit", limit)), payload);
  }

  /** A W3C traceparent, which each attempt is given. Null is none. */
  public JobSpec traceparent(String traceparent) {
    return new JobSpec(options.toBuilder().setTraceparent(Objects.toString(traceparent, "")), payload);
  }

  Types.JobSpec.Builder encode(Encoder encoder) {
    return options.toBuilder().setPayload(payload.encode(encoder));
  }

  /** The wire's numbers have no sign. */
  private static int positive(String name, int value) {
    if (value < 1) {
      throw RefusedException.invalid(name + " must be at least 1");
    }
    return value;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof JobSpec job && options.equals(job.options) && payload.equals(job.payload);
  }

  @Override
  public int hashCode() {
    return options.hashCode();
  }

  @Override
  public String toString() {
    return "JobSpec[" + options.toString().replace('\n', ' ') + "payload: " + payload + "]";
  }
}
