package example.gavel;

import gavel.v1.Exchange.Welcome;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import javax.sql.DataSource;

/** One database's transaction, from its join to its end. A subclass has the SQL of that database's adapter. */
abstract sealed class Branch permits PostgresBranch, MysqlBranch {
  static final String NO_ADAPTER = "this database takes no branches; check the connection, and start its adapter";

  final String shard;
  final Connection connection;
  final Welcome cluster;
  /** Each of the application's calls holds the read lock. */
  final ReentrantReadWriteLock uses = new ReentrantReadWriteLock();
  /** The level that it was begun at, or -1 for the connection's own. */
  int isolation = -1;
  boolean isPrepared;
  /** What is known of the application's SQL, in a branch that has not been prepared. */
  Fate fate = Fate.UNPROVEN;

  /** Beneath the pool's wrapper. Some pools' own {@code abort} loses the connection, and a closed wrapper's does nothing. */
  private final Connection physical;
  private final boolean wasInAutoCommit;
  private final int networkTimeout;

  /** Once a transaction has been ended early, later statements may have committed by themselves. */
  enum Fate { UNPROVEN, INTACT, ENDED_EARLY }

  Branch(String shard, Connection connection, Welcome cluster) throws SQLException {
    this.shard = shard;
    this.connection = connection;
    this.cluster = cluster;
    physical = connection.unwrap(Connection.class);
    wasInAutoCommit = connection.getAutoCommit();
    networkTimeout = connection.getNetworkTimeout();
  }

  /** Takes a connection, for a branch that is yet to begin. */
  static Branch on(String shard, DataSource source, Welcome cluster) throws SQLException {
    Connection connection = source.getConnection();
    try {
      String product = connection.getMetaData().getDatabaseProductName();
      return switch (product) {
        case "PostgreSQL" -> new PostgresBranch(shard, connection, cluster);
        case "MySQL" -> new MysqlBranch(shard, connection, cluster);
        default -> throw RefusedException.invalid("a branch needs PostgreSQL or MySQL, and this is " + product);
      };
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** {@code isolation} is a statement that sets that, or null. */
  abstract void begin(String isolation, OpenTransaction transaction) throws SQLException;

  /** Comes before each of the application's statements. The SQL is null if it cannot be seen. */
  void admit(String sql, boolean isInBatch) throws SQLException {}

  abstract void prepare(int place, String name) throws SQLException;

  /** Ends a branch that is prepared, with COMMIT or ROLLBACK. */
  abstract void end(String verb) throws SQLException;

  /** Rolls back a branch that is not prepared, and finds out its fate if it can. */
  abstract void undo() throws SQLException;

  /** The server has rolled it back, to break a deadlock. */
  boolean wasVictim() {
    return false;
  }

  /** A transaction's level cannot change once it has begun. A stricter one will do. */
  final void requireIsolation(int asked) throws SQLException {
    if (asked <= isolation) {
      return;
    }
    isolation = isolation == -1 ? connection.getTransactionIsolation() : isolation;
    if (asked > isolation) {
      throw RefusedException.invalid("shard \"" + shard + "\" has been joined at a weaker isolation level; ask for the level as it is "
          + "first joined or, under Spring, on the outermost transaction");
    }
  }

  /** Returns whether that has worked. If not, the adapter has ended the branch, or will. */
  final boolean tryToEnd(String verb, int millis) {
    try {
      limitWaits(millis);
      end(verb);
      return true;
    } catch (SQLException | RuntimeException e) {
      Loop.LOG.log(Level.DEBUG, "a branch on " + shard + " is left to its adapter", e);
      return false;
    }
  }

  /** Gives the connection back, or closes one that may still be in a transaction. It never ends a prepared branch. */
  final void leave(int millis) {
    try (connection) {
      try {
        awaitLastUse(millis);
        if (!isPrepared) {
          limitWaits(millis);
          undo();
        }
        setAutoCommit(wasInAutoCommit);
        limitWaits(networkTimeout);
      } catch (SQLException | RuntimeException e) {
        // A pool that has taken it back has rolled it back, and may have lent it on. But none can end an XA transaction.
        if (this instanceof MysqlBranch || !connection.isClosed()) {
          physical.abort(Runnable::run);
        }
        throw e;
      }
    } catch (SQLException | RuntimeException e) {
      Loop.LOG.log(Level.DEBUG, "a connection to " + shard + " has been closed", e);
    }
  }

  /** A thread that the try has left running may be within a call, which must not outlast the rollback. */
  private void awaitLastUse(int millis) throws SQLException {
    try {
      if (uses.writeLock().tryLock() || uses.writeLock().tryLock(millis, TimeUnit.MILLISECONDS)) {
        uses.writeLock().unlock();
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new SQLException("another thread still uses it");
  }

  final void limitWaits(int millis) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, millis);
  }

  final void setAutoCommit(boolean value) throws SQLException {
    if (connection.getAutoCommit() != value) {
      connection.setAutoCommit(value);
    }
  }

  final void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  /** Throws a refusal in place of an error that has a cure, or that the adapter's own checks raised. */
  static SQLException withCure(SQLException error, String cure) {
    if (cure != null || "GV100".equals(error.getSQLState())) {
      throw new RefusedException("invalid", cure == null ? error.getMessage() : cure, null, error);
    }
    return error;
  }

  /** A serialization failure, a deadlock or a lock timeout. */
  static boolean isConflict(Throwable thrown) {
    return Endings.causes(thrown).stream().anyMatch(cause ->
        cause instanceof SQLException error && (PostgresBranch.isConflict(error) || MysqlBranch.isConflict(error)));
  }
}
