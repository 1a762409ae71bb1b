package example.gavel.spring;

import example.gavel.OpenTransaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import javax.sql.DataSource;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.ResourceHolderSupport;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** The transaction that is bound to a thread. One that only reads has plain connections, and never calls the cluster. */
final class Scope extends ResourceHolderSupport {
  final OpenTransaction transaction;
  final boolean isReadOnly;
  final Orm orm;

  private final int isolation;
  private final Map<String, Reader> readers = new HashMap<>();

  /** What the transaction needs of an ORM. */
  interface Orm {
    Orm NONE = new Orm() { };

    /** Writes what is pending, takes the decision, and only then acts as after a commit. */
    default void commit(Runnable decision) {
      decision.run();
    }

    default void checkOtherUnits() {}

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
      return transaction.join(shard, source, isolation);
    } else if (!readers.containsKey(shard)) {
      readers.put(shard, beginReading(source.getConnection()));
    }
    return readers.get(shard).connection();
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

  private Reader beginReading(Connection connection) throws SQLException {
    try {
      boolean setsIsolation = isolation != TransactionDefinition.ISOLATION_DEFAULT;
      var reader = new Reader(connection, connection.getAutoCommit(), connection.isReadOnly(),
          setsIsolation ? connection.getTransactionIsolation() : isolation);
      if (setsIsolation) {
        connection.setTransactionIsolation(isolation);
      }
      connection.setReadOnly(true);
      connection.setAutoCommit(false);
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
