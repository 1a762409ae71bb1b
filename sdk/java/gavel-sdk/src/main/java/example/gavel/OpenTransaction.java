package example.gavel;

import com.google.protobuf.ByteString;
import gavel.v1.Types;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import javax.sql.DataSource;

/**
 * One attempt at committing an application's own SQL, on several databases or none, with its jobs. Other threads may
 * share its work, but can do nothing in it once it is being committed or closed.
 *
 * <p>Two rules keep it whole. No branch commits before the first has, so the first database knows the outcome even if
 * the cluster is lost. And a branch that has been submitted is rolled back only on the cluster's word that it never
 * commits. Whatever is left undone, the adapters finish.
 */
public final class OpenTransaction implements AutoCloseable {
  static final String ENDED_EARLY =
      "a joined connection's transaction was ended early; throw to roll back, and leave the commit to Gavel";
  /** How long ending a branch may take. */
  private static final int ENDING_MS = 5000;
  private static final int PREPARING_MS = 30_000;

  /** It has been sent, and not refused. */
  boolean mayCommit;
  /** An adapter has taken its branches for orphans. That leaves the key free. */
  boolean isDoomed;
  Transaction outcome;

  private final Client client;
  private final Types.TransactionSpec.Builder spec = Types.TransactionSpec.newBuilder();
  private final List<Branch> branches = new ArrayList<>();
  private final Map<String, Joined> joined = new LinkedHashMap<>();
  private String firstShard;
  private String name;
  /** That of the attempt which it completes, if any. */
  private Completion completion;
  private volatile boolean isSpoilt;
  /** It takes no more of the application's work. */
  private volatile boolean isSealed;
  private volatile boolean isOver;

  private record Joined(DataSource source, Branch branch, Connection connection) {}

  /** An application's SQL and jobs. It may be called again, so it has no other effects. */
  @FunctionalInterface
  public interface Work {
    /** To throw is to roll back. */
    void run(OpenTransaction transaction) throws SQLException;
  }

  OpenTransaction(Client client, String key) {
    this.client = client;
    spec.setKey(key);
  }

  /** Begins this transaction's branch on a shard, or gives the connection that has it. That need not be closed. */
  public Connection join(String shard, DataSource source) throws SQLException {
    return join(shard, source, -1);
  }

  /** Joins at one of {@link Connection}'s isolation levels or, with -1, at the connection's own. A later join cannot change it. */
  public synchronized Connection join(String shard, DataSource source, int isolation) throws SQLException {
    checkOpen();
    Joined earlier = joined.get(shard);
    if (earlier != null) {
      if (earlier.source() != source) {
        throw RefusedException.invalid("shard \"" + shard + "\" has been joined already, with another data source");
      }
      earlier.branch().requireIsolation(isolation);
      return earlier.connection();
    }
    String statement = switch (isolation) {
      case -1 -> null;
      case Connection.TRANSACTION_READ_UNCOMMITTED -> "SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED";
      case Connection.TRANSACTION_READ_COMMITTED -> "SET TRANSACTION ISOLATION LEVEL READ COMMITTED";
      case Connection.TRANSACTION_REPEATABLE_READ -> "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ";
      case Connection.TRANSACTION_SERIALIZABLE -> "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE";
      default -> throw RefusedException.invalid("there is no isolation level " + isolation);
    };
    if (branches.isEmpty()) {
      firstShard = shard;
      name = null;
    }

    Branch branch = Branch.on(Wire.text("a shard", shard), source, client.greeting());
    try {
      branch.begin(statement, this);
    } catch (SQLException | RuntimeException | Error e) {
      branch.leave(ENDING_MS);
      throw e;
    }
    branch.isolation = isolation;
    branches.add(branch);
    joined.put(shard, new Joined(source, branch, JoinedConnection.guard(branch, this)));
    return joined.get(shard).connection();
  }

  /** Adds a job, which is enqueued if and only if the transaction commits. */
  public synchronized void enqueue(JobSpec job) {
    checkOpen();
    spec.addJobs(job.encode(client.encoder));
  }

  /**
   * Has a job succeed if and only if the transaction commits, which it can do only while that attempt is the current
   * one, and has not been asked to stop. So its SQL takes effect once for the job. Such a transaction takes no key.
   * The result is awaited and encoded as a handler's is. If the handler returns and this has not committed, the attempt fails.
   */
  public void complete(Attempt attempt, Object result) {
    attempt.completion.begin();
    ByteString encoded;
    try {
      encoded = client.results.awaitAndEncode(result);
    } catch (Exception e) {
      throw e instanceof RuntimeException unchecked ? unchecked : new CompletionException(e);
    }
    synchronized (this) {
      checkOpen();
      if (!spec.getKey().isEmpty()) {
        throw RefusedException.invalid("a transaction that completes a job takes no key: an attempt that came too late would spend it");
      } else if (completion != null) {
        throw RefusedException.invalid("a transaction completes one job, once; call complete only once in it");
      }
      completion = attempt.completion;
      Handlers.complete(spec, attempt, encoded);
    }
  }

  /** Gives its shards and its jobs a W3C traceparent. */
  public synchronized void traceparent(String traceparent) {
    checkOpen();
    spec.setTraceparent(Objects.toString(traceparent, ""));
  }

  /** Whether it has neither been committed nor closed. */
  public boolean isOpen() {
    return !isOver;
  }

  /** Whether it has nothing to commit, nor a key to use up. */
  public synchronized boolean isEmpty() {
    return branches.isEmpty() && spec.getJobsCount() == 0 && !spec.hasCompletes() && spec.getKey().isEmpty();
  }

  /**
   * Prepares every branch, submits the transaction, and commits the branches. An interrupt does not cut that short.
   *
   * @return the transaction, which has committed
   * @throws SQLException if a database would not prepare. All is rolled back then, as after a {@link RefusedException}
   */
  public Transaction commit() throws SQLException {
    synchronized (this) {
      checkOpen();
      isSealed = true;
    }
    try {
      boolean isInUse = branches.stream().anyMatch(branch -> branch.uses.getReadLockCount() > 0);
      if (isInUse) {
        throw RefusedException.invalid("another thread still runs SQL in the transaction; wait for all the work that it starts");
      } else if (isSpoilt) {
        throw RefusedException.invalid(ENDED_EARLY);
      } else if (completion != null) {
        completion.checkOpen();
      }
      prepare();
      outcome = decide();
      return outcome;
    } finally {
      close();
    }
  }

  /** Rolls back, unless it has been submitted, and gives the connections back. It throws if one was ended early. */
  @Override
  public void close() {
    synchronized (this) {
      if (isOver) {
        return;
      }
      isSealed = true;
      isOver = true;
    }
    if (Loop.uninterrupted(this::leaveBranches)) {
      throw RefusedException.invalid(ENDED_EARLY);
    }
  }

  /** Returns whether one was ended early. */
  private boolean leaveBranches() {
    for (Branch branch : mayCommit ? List.<Branch>of() : branches) {
      // Only one party can end the first. If that was not this one, the rest are left to follow it.
      if (branch.isPrepared && !branch.tryToEnd("ROLLBACK", ENDING_MS) && branch == branches.get(0) && !isDoomed) {
        break;
      }
    }
    branches.forEach(branch -> branch.leave(ENDING_MS));
    return hasFate(Branch.Fate.ENDED_EARLY);
  }

  boolean hasFate(Branch.Fate fate) {
    return branches.stream().anyMatch(branch -> !branch.isPrepared && branch.fate == fate);
  }

  synchronized void withdrawCompletion() {
    if (completion != null) {
      completion.withdraw();
    }
  }

  boolean hasVictim() {
    return branches.stream().anyMatch(Branch::wasVictim);
  }

  /** The application has tried to end a branch. */
  void spoil() {
    isSpoilt = true;
  }

  boolean isUsable() {
    return !isSealed && !isSpoilt;
  }

  boolean isSpoilt() {
    return !isOver && isSpoilt;
  }

  /** That of all its branches. It is made as late as can be, since an old name is refused. */
  String name() {
    if (name == null) {
      name = String.format("%s.%016x.%s", Client.newKey(), client.greeting().getLineage(), firstShard);
    }
    return name;
  }

  private void checkOpen() {
    if (isSealed) {
      throw new IllegalStateException("the transaction has been submitted or rolled back already");
    }
  }

  private void prepare() throws SQLException {
    if (branches.isEmpty()) {
      return;
    }
    spec.setBranch(name());
    branches.forEach(branch -> spec.addParts(Types.Part.newBuilder().setShard(branch.shard)));
    for (Exception failure : atOnce(0, this::prepare)) {
      if (failure instanceof SQLException error) {
        throw error;
      } else if (failure != null) {
        throw (RuntimeException) failure;
      }
    }
  }

  private Exception prepare(int place) {
    Branch branch = branches.get(place);
    try {
      branch.limitWaits(PREPARING_MS);
      branch.prepare(place, name);
      branch.isPrepared = true;
      return null;
    } catch (SQLException | RuntimeException e) {
      return e;
    }
  }

  private Transaction decide() {
    if (completion != null) {
      completion.send();
    }
    Transaction decided;
    try {
      mayCommit = true;
      decided = submit(Transaction.Wait.DECIDED);
    } catch (RefusedException e) {
      mayCommit = false;
      settleCompletion(false);
      isDoomed = e.code().equals("attempt_superseded");
      throw isDoomed ? new RefusedException("conflict", "its branches were prepared for too long; try again", e.key(), e) : e;
    }
    if (decided.state() == Transaction.State.COMMITTED) {
      settleCompletion(true);
    }
    if (decided.state() == Transaction.State.ABORTED) {
      mayCommit = false;
      settleCompletion(false);
      throw new RefusedException("attempt_superseded", "nothing was committed: " + decided.reason(), decided.key(), null);
    } else if (decided.state() == Transaction.State.COMMITTED && branches.isEmpty()) {
      return decided;
    } else if (decided.state() != Transaction.State.COMMITTED || decided.applied()) {
      return onceVisible(decided);
    }

    boolean hasFirstCommitted = Loop.uninterrupted(() -> branches.get(0).tryToEnd("COMMIT", ENDING_MS));
    if (hasFirstCommitted && !atOnce(1, place -> branches.get(place).tryToEnd("COMMIT", ENDING_MS)).contains(false)) {
      return decided.asApplied();
    } else if (isAppliedByAdapters(decided.key())) {
      return decided.asApplied();
    }
    return hasFirstCommitted ? decided : onceVisible(decided);
  }

  private void settleCompletion(boolean isCommitted) {
    if (completion != null) {
      completion.settle(isCommitted);
    }
  }

  /** The same request again, since a read could find another attempt under the key after a restore. */
  private boolean isAppliedByAdapters(String key) {
    try {
      spec.setKey(key);
      Transaction later = submit(Transaction.Wait.APPLIED);
      return later.applied() && later.state() == Transaction.State.COMMITTED;
    } catch (GavelException e) {
      return false;
    }
  }

  private Transaction submit(Transaction.Wait until) {
    return client.transactionIn(client.call(Wire.submitTransaction(spec.build(), until), client.deadline()).await(false));
  }

  /** Until a branch has committed, a restore could still take the cluster's answer back. */
  static Transaction onceVisible(Transaction it) {
    if (it.state() == Transaction.State.ABORTED || it.applied() || it.parts().stream().anyMatch(Transaction.Part::writtenOff)) {
      return it;
    }
    throw new OutcomeUnknownException("it is not yet applied on every shard; try again with the same key", it.key(), null);
  }

  /** Takes a step on the branches from that place on, all at once. */
  private <T> List<T> atOnce(int from, IntFunction<T> step) {
    var others = new ArrayList<CompletableFuture<T>>();
    for (int place = from + 1; place < branches.size(); place++) {
      int own = place;
      others.add(CompletableFuture.supplyAsync(() -> step.apply(own), Loop.OTHERS));
    }
    var results = new ArrayList<T>();
    if (from < branches.size()) {
      results.add(Loop.uninterrupted(() -> step.apply(from)));
    }
    others.forEach(other -> results.add(other.join()));
    return results;
  }
}
