package example.gavel;

import gavel.v1.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A transaction to submit: parts for shards, and jobs to enqueue if it commits. Each method gives a changed copy. */
public final class TransactionSpec {
  private final Types.TransactionSpec options;
  private final List<Part> parts;
  private final List<JobSpec> jobs;

  private record Part(String shard, Given payload) {}

  /** One with no key, no part and no job. */
  public TransactionSpec() {
    this(Types.TransactionSpec.getDefaultInstance(), List.of(), List.of());
  }

  private TransactionSpec(Types.TransactionSpec options, List<Part> parts, List<JobSpec> jobs) {
    this.options = options;
    this.parts = parts;
    this.jobs = jobs;
  }

  /** The idempotency key. Without one, each call makes its own. */
  public TransactionSpec key(String key) {
    return new TransactionSpec(options.toBuilder().setKey(Wire.text("a key", key)).build(), parts, jobs);
  }

  /** Adds a shard's share. A payload that is a {@code byte[]} travels as it is, and any other as JSON. */
  public TransactionSpec part(String shard, Object payload) {
    return new TransactionSpec(options, with(parts, new Part(Wire.text("a shard", shard), new Given(payload))), jobs);
  }

  /** Adds a job. One without a key is called KEY.job-N, counting from 0. */
  public TransactionSpec job(JobSpec job) {
    return new TransactionSpec(options, parts, with(jobs, Objects.requireNonNull(job)));
  }

  /** How long the shards have to vote. By default, 30 s. */
  public TransactionSpec voteTimeout(Duration timeout) {
    long millis = Wire.millis("voteTimeout", timeout);
    return new TransactionSpec(options.toBuilder().setVoteTimeoutMs(millis).build(), parts, jobs);
  }

  /** A W3C traceparent, for its shards and its jobs. Null is none. */
  public TransactionSpec traceparent(String traceparent) {
    var traced = options.toBuilder().setTraceparent(Objects.toString(traceparent, ""));
    return new TransactionSpec(traced.build(), parts, jobs);
  }

  Types.TransactionSpec.Builder encode(Encoder encoder) {
    var spec = options.toBuilder();
    for (Part part : parts) {
      spec.addParts(Types.Part.newBuilder().setShard(part.shard()).setPayload(part.payload().encode(encoder)));
    }
    jobs.forEach(job -> spec.addJobs(job.encode(encoder)));
    return spec;
  }

  private static <T> List<T> with(List<T> items, T item) {
    var longer = new ArrayList<>(items);
    longer.add(item);
    return longer;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TransactionSpec it && options.equals(it.options) && parts.equals(it.parts)
        && jobs.equals(it.jobs);
  }

  @Override
  public int hashCode() {
    return options.hashCode();
  }

  @Override
  public String toString() {
    return "TransactionSpec[" + options.toString().replace('\n', ' ') + "parts: " + parts + " jobs: " + jobs + "]";
  }
}
