package example.gavel;

import gavel.v1.Types;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * A transaction that the cluster has saved. An abort is an outcome, and no error.
 *
 * @param duplicate its key was on record before this request
 * @param applied every shard has applied the decision
 * @param reason why it aborted, or null
 * @param retryable it has aborted, and the same work may succeed under a new key
 * @param jobs the keys of the jobs that it enqueues if it commits
 */
public record Transaction(String key, State state, boolean duplicate, boolean applied, String reason,
    boolean retryable, List<Part> parts, List<String> jobs) {

  /** Neither of the last two ever changes. */
  public enum State { PENDING, COMMITTED, ABORTED }

  /**
   * One shard's share.
   *
   * @param result what the shard gave with a yes, or null
   * @param writtenOff it has committed, and its shard was removed without having applied it
   */
  public record Part(String shard, Payload result, boolean writtenOff) {}

  /** What a call waits for. At its deadline it gives the state so far. */
  public enum Wait {
    SAVED(Types.TransactionWait.TRANSACTION_WAIT_SAVED),
    DECIDED(Types.TransactionWait.TRANSACTION_WAIT_DECIDED),
    APPLIED(Types.TransactionWait.TRANSACTION_WAIT_APPLIED);

    final Types.TransactionWait wire;

    Wait(Types.TransactionWait wire) {
      this.wire = wire;
    }
  }

  static Transaction of(Types.Transaction found, JsonMapper mapper) {
    State state = switch (found.getState()) {
      case TRANSACTION_STATE_COMMITTED -> State.COMMITTED;
      case TRANSACTION_STATE_ABORTED -> State.ABORTED;
      default -> State.PENDING;
    };
    List<Part> parts = found.getPartsList().stream().map(part -> new Part(part.getShard(),
        part.getVote().getYes() ? new Payload(part.getVote().getDetail(), mapper) : null, part.getWrittenOff())).toList();
    return new Transaction(found.getKey(), state, found.getDuplicate(), found.getApplied(),
        state == State.ABORTED ? reasonOf(found) : null, found.getRetryable(), parts, List.copyOf(found.getJobsList()));
  }

  Transaction asApplied() {
    return new Transaction(key, state, duplicate, true, reason, retryable, parts, jobs);
  }

  Transaction asDuplicate() {
    return new Transaction(key, state, true, applied, reason, retryable, parts, jobs);
  }

  static String reasonOf(Types.Transaction aborted) {
    List<Types.PartStatus> parts = aborted.getPartsList();
    return switch (aborted.getAbortCause()) {
      case ABORT_CAUSE_REFUSED -> String.join("; ", parts.stream().filter(it -> it.hasVote() && !it.getVote().getYes())
          .map(it -> it.getShard() + " refused: " + it.getVote().getDetail().toStringUtf8()).toList());
      case ABORT_CAUSE_TIMED_OUT -> "no vote came in time from "
          + String.join(", ", parts.stream().filter(it -> !it.hasVote()).map(Types.PartStatus::getShard).toList());
      case ABORT_CAUSE_STALE_ATTEMPT -> "the attempt that it would complete is no longer the current one";
      case ABORT_CAUSE_RESTORED -> "a restore from a backup left it in doubt";
      case ABORT_CAUSE_OPERATOR -> "an operator aborted it";
      case ABORT_CAUSE_SHARD_REMOVED -> "one of its shards was removed";
      default -> "it was aborted";
    };
  }
}
