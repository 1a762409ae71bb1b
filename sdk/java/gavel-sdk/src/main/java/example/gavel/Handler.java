package example.gavel;

/** Does a queue's jobs, each on a thread of its own. */
@FunctionalInterface
public interface Handler {
  /** Returns the job's result, a {@link Finish}, or a future of either. To throw is to fail the attempt. */
  Object handle(Attempt attempt) throws Exception;
}
