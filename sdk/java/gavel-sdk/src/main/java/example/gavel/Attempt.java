package example.gavel;

import gavel.v1.Exchange.Dispatch;
import tools.jackson.databind.json.JsonMapper;

/** One run of a job. */
public final class Attempt {
  final Completion completion = new Completion();

  private final Dispatch dispatch;
  private final long epoch;
  private final Payload payload;
  private volatile boolean isStopRequested;

  Attempt(Dispatch dispatch, long epoch, JsonMapper mapper) {
    this.dispatch = dispatch;
    this.epoch = epoch;
    payload = new Payload(dispatch.getPayload(), mapper);
  }

  /** Makes the first attempt of a job, for a test that calls a handler with no cluster. */
  public static Attempt forTest(JobSpec job) {
    return forTest(job, 1, JsonMapper.shared());
  }

  /** Makes any attempt of a job, for a test. */
  public static Attempt forTest(JobSpec job, int number, JsonMapper mapper) {
    var spec = job.encode(new Encoder(mapper));
    var dispatch = Dispatch.newBuilder().setJobKey(spec.getKey().isEmpty() ? "test-job" : spec.getKey())
        .setQueue(spec.getQueue()).setPayload(spec.getPayload()).setTraceparent(spec.getTraceparent());
    return new Attempt(dispatch.setAttempt(number).setToken(number).build(), 1, mapper);
  }

  /** The job's key, which is the same for every attempt. */
  public String key() {
    return dispatch.getJobKey();
  }

  /** The job's queue. */
  public String queue() {
    return dispatch.getQueue();
  }

  /** The job's payload. */
  public Payload payload() {
    return payload;
  }

  /** 1, 2, 3, ..., including attempts that did not count against the job. */
  public int number() {
    return dispatch.getAttempt();
  }

  /** The fencing token, which is higher than that of every earlier attempt. */
  public long token() {
    return dispatch.getToken();
  }

  /** The epoch in which the attempt came. */
  public long epoch() {
    return epoch;
  }

  /** The job's W3C traceparent, or null. */
  public String traceparent() {
    return dispatch.getTraceparent().isEmpty() ? null : dispatch.getTraceparent();
  }

  /** Whether it has timed out, been cancelled or lost its job. The handler's thread is interrupted then, too. */
  public boolean isStopRequested() {
    return isStopRequested;
  }

  void requestStop() {
    completion.close();
    isStopRequested = true;
  }
}
