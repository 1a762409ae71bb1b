package example.gavel;

import java.util.Objects;

/**
 * A handler returns this to finish its job with a transaction, which has no key. That commits only while the attempt is
 * the current one, and the job succeeds if and only if it commits.
 */
public record Finish(TransactionSpec transaction, Object result) {
  /** The result may be null. */
  public Finish {
    Objects.requireNonNull(transaction);
  }
}
