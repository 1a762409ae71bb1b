package example.gavel.spring;

import example.gavel.Attempt;
import example.gavel.OpenTransaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.sql.DataSource;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.ResourceHolderSupport;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** The transaction that is bound to a thread. One that only reads has plain connections, and never calls the cluster. */
final class Scope extends ResourceHolderSupport {
  final OpenTransaction transaction;
  final boolean isReadOnly;
  final Orm orm;
  final Thread thread = Thread.currentThread();
  /** It was begun by {@link GavelTransactionManager#run}, to give a key to the methods within it. */
  boolean isKeyed;

  /** The attempt that it works for, if any. One that was begun after a stop is cleaning up. */
  private final Attempt attempt = Optional.ofNullable(Attempts.current()).filter(it -> !it.isStopRequested()).orElse(null);
  private final Map<String, DataSource> joined = new HashMap<>();
  private final Map<String, Reader> readers = new HashMap<>();
  private final int isolation;
  /** The strictest that a method within has asked for. The levels' numbers rise with their strictness, from the default's -1. */
  private int leastIsolation = TransactionDefinition.ISOLATION_DEFAULT;

  /** What the transaction needs of an ORM. */
  interface Orm {
    Orm NONE = new Orm() { };

    /** Writes what is pending, takes the decision, and only then acts as after a commit. */
    default void commit(Runnable decision) {
      decision.run();
    }

    default List<TransactionSynchronization> watchers() {
      return List.of();
    }

    /** Whether a session from before the transaction held entities, which a rollback detaches. */
    default boolean hadEntities() {
      return false;
    }

    /** Whether a session from before the transaction has moved to this thread, as with an asynchronous web request. */
    default boolean isLentToThisThread() {
      return false;
    }

    /** Empty if nothing is cached beyond a session. */
    default Optional<Runnable> cacheEviction() {
      return Optional.empty();
    }

    default void beforeSuspension() {}

    default void rollBack() {}

    default boolean isRollbackOnly() {
      return false;
    }

    default void bind() {}

    default void unbind() {}

    default void close() {}
  }

  private record Reader(Connection connection, boolean wasInAutoCommit, boolean wasReadOnly, int isolation) {}

  Scope(OpenTransaction transaction, TransactionDefinition definition, Orm orm) {
    this.transaction = transaction;
    this.orm = orm;
    isReadOnly = definition.isReadOnly();
    isolation = definition.getIsolationLevel();
  }

  /** Null outside a transaction. */
  static Scope current() {
    return (Scope) TransactionSynchronizationManager.getResource(Scope.class);
  }

  Connection connection(String shard, DataSource source) throws SQLException {
    checkTime();
    if (!isReadOnly) {
      Connection connection = joined.containsKey(shard) ? transaction.join(shard, source)
          : transaction.join(shard, source, isolationOn(source));
      joined.put(shard, source);
      return connection;
    } else if (!readers.containsKey(shard)) {
      readers.put(shard, beginReading(isolationOn(source), source.getConnection()));
    }
    return readers.get(shard).connection();
  }

  /** A method that takes part gets at least the level that it asks for, or is refused. It never lowers its caller's. */
  void requireIsolation(int asked) throws SQLException {
    if (asked <= Math.max(isolation, leastIsolation)) {
      return;
    }
    for (Reader reader : readers.values()) {
      if (reader.connection().getTransactionIsolation() < asked) {
        throw new IllegalTransactionStateException("a method takes part in a transaction that has begun at a weaker isolation level; "
            + "ask for the level on the outermost one");
      }
    }
    for (Map.Entry<String, DataSource> shard : joined.entrySet()) {
      transaction.join(shard.getKey(), shard.getValue(), asked);
    }
    leastIsolation = asked;
  }

  /** The level at which to begin, or the default for the connection's own. */
  private int isolationOn(DataSource source) throws SQLException {
    if (isolation != TransactionDefinition.ISOLATION_DEFAULT || leastIsolation == TransactionDefinition.ISOLATION_DEFAULT) {
      return Math.max(isolation, leastIsolation);
    }
    try (Connection connection = source.getConnection()) {
      return Math.max(connection.getTransactionIsolation(), leastIsolation);
    }
  }

  /** Its attempt's ending will not count, so the next would repeat whatever it committed. */
  boolean isAskedToStop() {
    return !isReadOnly && attempt != null && attempt.isStopRequested();
  }

  void checkTime() {
    if (hasTimeout()) {
      getTimeToLiveInMillis();
    }
  }

  /** Rolls back whatever has not been committed. */
  void close() throws SQLException {
    try (transaction) {
      SQLException failure = null;
      for (Reader reader : readers.values()) {
        try {
          endReading(reader);
        } catch (SQLException e) {
          failure = e;
        }
      }
      readers.clear();
      if (failure != null) {
        throw failure;
      }
    }
  }

  private static Reader beginReading(int isolation, Connection connection) throws SQLException {
    try {
      boolean setsIsolation = isolation != TransactionDefinition.ISOLATION_DEFAULT;
      var reader = new Reader(connection, connection.getAutoCommit(), connection.isReadOnly(),
          setsIsolation ? connection.getTransactionIsolation() : isolation);
      if (setsIsolation) {
        connection.setTransactionIsolation(isolation);
      }
      connection.setReadOnly(true);
      connection.setAutoCommit(false);
      // To a driver that may be only a hint, and a write that the server took would be rolled back in silence.
      boolean isMysql = connection.getMetaData().getDatabaseProductName().equals("MySQL");
      try (Statement statement = connection.createStatement()) {
        statement.execute(isMysql ? "START TRANSACTION READ ONLY" : "SET TRANSACTION READ ONLY");
      }
      return reader;
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  private static void endReading(Reader reader) throws SQLException {
    try (Connection connection = reader.connection()) {
      connection.rollback();
      connection.setAutoCommit(reader.wasInAutoCommit());
      connection.setReadOnly(reader.wasReadOnly());
      if (reader.isolation() != TransactionDefinition.ISOLATION_DEFAULT) {
        connection.setTransactionIsolation(reader.isolation());
      }
    }
  }
}
