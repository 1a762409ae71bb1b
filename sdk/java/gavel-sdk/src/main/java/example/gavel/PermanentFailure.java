package example.gavel;

/** A handler throws this to fail its job at once, when trying again would not help. */
public class PermanentFailure extends RuntimeException {
  /** The message becomes the job's error. */
  public PermanentFailure(String message) {
    super(message);
  }

  /** The message and its causes become the job's error. */
  public PermanentFailure(String message, Throwable cause) {
    super(message, cause);
  }
}
