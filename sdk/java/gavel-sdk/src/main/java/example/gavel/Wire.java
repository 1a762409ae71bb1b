package example.gavel;

import gavel.v1.Exchange.Reply.BodyCase;
import gavel.v1.Exchange.Request;
import gavel.v1.Types;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Turns a caller's arguments into requests. Whatever could end the stream for its other users is refused here. */
final class Wire {
  /** Well over what the cluster takes, and under what a frame holds. */
  private static final int LARGEST_REQUEST = 3 << 20;
  private static final int MOST_ENTRIES = 2000;
  private static final Duration LONGEST = Duration.ofDays(365_000);

  private Wire() {}

  /** Rounded up, so that nothing comes early. */
  static long millis(String name, Duration duration) {
    if (duration == null || duration.isNegative() || duration.compareTo(LONGEST) > 0) {
      throw RefusedException.invalid(name + " cannot be " + duration);
    }
    return duration.plusNanos(999_999).toMillis();
  }

  /** Protobuf would turn half of a surrogate pair into a question mark, and so one key into another. */
  static String text(String name, String text) {
    if (text == null || text.isEmpty() || text.length() > 4096 || !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw RefusedException.invalid(name + " must be well-formed text, and neither null, empty nor overlong");
    }
    return text;
  }

  static Call.Subject submitJob(Types.JobSpec.Builder spec, Job.Wait until) {
    boolean isKeyNew = spec.getKey().isEmpty();
    Types.JobSpec job = (isKeyNew ? spec.setKey(Client.newKey()) : spec).build();
    checkSize(job.getKey(), job.getSerializedSize(), 0);
    // No window can pace calls that wait for a worker.
    int weight = until == Job.Wait.SAVED ? 1 + job.getSerializedSize() / 1024 : 0;
    return new Call.Subject(job.getKey(), () -> List.of(job.getKey()), BodyCase.JOB, weight,
        waitMs -> Request.newBuilder().setIsKeyNew(isKeyNew).setSubmitJob(
            Types.SubmitJobRequest.newBuilder().setJob(job).setWait(until.wire).setWaitMs(waitMs)));
  }

  static Call.Subject getJob(String key, Job.Wait until) {
    return new Call.Subject(text("a key", key), List::of, BodyCase.JOB, 0, waitMs -> Request.newBuilder()
        .setGetJob(Types.GetJobRequest.newBuilder().setKey(key).setWait(until.wire).setWaitMs(waitMs)));
  }

  static Call.Subject cancelJob(String key) {
    return new Call.Subject(key, () -> List.of(key), BodyCase.JOB, 0,
        waitMs -> Request.newBuilder().setCancelJob(Types.CancelJobRequest.newBuilder().setKey(key)));
  }

  static Call.Subject submitTransaction(Types.TransactionSpec given, Transaction.Wait until) {
    boolean isKeyNew = given.getKey().isEmpty();
    return submitTransaction(isKeyNew ? given.toBuilder().setKey(Client.newKey()).build() : given, until, isKeyNew);
  }

  static Call.Subject submitTransaction(Types.TransactionSpec spec, Transaction.Wait until, boolean isKeyNew) {
    checkSize(spec.getKey(), spec.getSerializedSize(), spec.getPartsCount() + spec.getJobsCount());
    return new Call.Subject(spec.getKey(), () -> keysOf(spec), BodyCase.TRANSACTION, 0,
        waitMs -> Request.newBuilder().setIsKeyNew(isKeyNew).setSubmitTransaction(
            Types.SubmitTransactionRequest.newBuilder().setTransaction(spec).setWait(until.wire).setWaitMs(waitMs)));
  }

  static Call.Subject getTransaction(String key, Transaction.Wait until) {
    return new Call.Subject(text("a key", key), List::of, BodyCase.TRANSACTION, 0, waitMs -> Request.newBuilder()
        .setGetTransaction(Types.GetTransactionRequest.newBuilder().setKey(key).setWait(until.wire).setWaitMs(waitMs)));
  }

  private static List<String> keysOf(Types.TransactionSpec spec) {
    var keys = new ArrayList<>(List.of(spec.getKey()));
    for (int i = 0; i < spec.getJobsCount(); i++) {
      String given = spec.getJobs(i).getKey();
      keys.add(given.isEmpty() ? spec.getKey() + ".job-" + i : given);
    }
    return keys;
  }

  private static void checkSize(String key, int bytes, int entries) {
    if (bytes > LARGEST_REQUEST || entries > MOST_ENTRIES) {
      String detail = "a request may have 1 MiB of payloads, and 64 parts and jobs, or no parts and 1,000 jobs";
      throw new RefusedException("too_large", detail, key, null);
    }
  }
}
