package example.gavel;

import gavel.v1.Types;
import java.time.Instant;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;

/**
 * A job that the cluster has saved. Whatever does not apply to it is null.
 *
 * @param duplicate its key was on record before this request
 * @param result what its handler returned, once it has succeeded
 * @param resultDropped why the result could not be kept
 * @param error why its latest attempt failed
 * @param waitReason what keeps it from starting, such as {@code worker} or {@code time}
 * @param retriedAs the job that a person has retried it as
 */
public record Job(String key, State state, String queue, int attempts, boolean duplicate, Payload result,
    String resultDropped, String error, String waitReason, Instant dueAt, String retriedAs) {

  /** {@code UNKNOWN} is one from a later release. */
  public enum State { UNKNOWN, WAITING, RUNNING, SUCCEEDED, FAILED, CANCELLED, LOST }

  /** What a call waits for. At its deadline it gives the state so far. */
  public enum Wait {
    SAVED(Types.JobWait.JOB_WAIT_SAVED),
    STARTED(Types.JobWait.JOB_WAIT_STARTED),
    FINISHED(Types.JobWait.JOB_WAIT_FINISHED);

    final Types.JobWait wire;

    Wait(Types.JobWait wire) {
      this.wire = wire;
    }
  }

  static Job of(Types.Job job, JsonMapper mapper) {
    State state = State.values()[job.getStateValue() < State.values().length ? job.getStateValue() : 0];
    String reason = job.getWaitReason().name().replace("WAIT_REASON_", "").toLowerCase(Locale.ROOT);
    return new Job(job.getKey(), state, job.getQueue(), job.getAttempts(), job.getDuplicate(),
        state == State.SUCCEEDED ? new Payload(job.getResult(), mapper) : null, orNull(job.getResultDropped()),
        orNull(job.getError()), job.getWaitReasonValue() == 0 ? null : reason,
        job.getDueAtMs() == 0 ? null : Instant.ofEpochMilli(job.getDueAtMs()), orNull(job.getRetriedAs()));
  }

  private static String orNull(String text) {
    return text.isEmpty() ? null : text;
  }
}
