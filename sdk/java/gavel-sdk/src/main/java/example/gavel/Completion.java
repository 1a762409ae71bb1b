package example.gavel;

import gavel.v1.Exchange.WorkerReport.Ending;

/** What has become of the application's own transactions that were to complete one attempt. */
final class Completion {
  private int begun;
  private boolean isClosed;
  private boolean hasCommitted;
  /** Those that have been sent, and not refused. */
  private int inDoubt;

  synchronized void begin() {
    begun++;
  }

  /** Its try is being repeated, and the next decides for itself. */
  synchronized void withdraw() {
    assert begun > 0;
    begun--;
  }

  /** The attempt has been asked to stop, or has ended. Its work may be half done, though the cluster still takes it for current. */
  synchronized void close() {
    isClosed = true;
  }

  synchronized void checkOpen() {
    if (isClosed && (inDoubt > 0 || hasCommitted)) {
      throw new OutcomeUnknownException("the attempt is over, and an earlier call may have completed its job; look the transaction up",
          null, null);
    } else if (isClosed) {
      throw new RefusedException("attempt_superseded", "nothing was committed, since the attempt has been asked to stop, or has ended",
          null, null);
    }
  }

  synchronized void send() {
    checkOpen();
    inDoubt++;
  }

  synchronized void settle(boolean isCommitted) {
    assert inDoubt > 0;
    inDoubt--;
    hasCommitted |= isCommitted;
  }

  /** What a handler's return comes to. */
  synchronized Ending afterReturn(Ending success) {
    if (begun == 0 || hasCommitted) {
      return success;
    }
    return inDoubt > 0 ? Endings.unknown("the handler returned while the transaction that completes its job was undecided")
        : Endings.error("the handler returned, but the transaction that was to complete its job has not committed");
  }
}
