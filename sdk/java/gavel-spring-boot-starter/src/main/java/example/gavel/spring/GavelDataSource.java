package example.gavel.spring;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import javax.sql.DataSource;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * A shard's pool. Within a transaction of {@link GavelTransactionManager}, its connections run their SQL in that shard's
 * branch, which the first statement begins. Outside one, they are the pool's own.
 */
public final class GavelDataSource extends DelegatingDataSource implements AutoCloseable {
  private final String shard;

  /** The shard's name is that of the database's adapter. */
  public GavelDataSource(String shard, DataSource pool) {
    super(Objects.requireNonNull(pool));
    this.shard = Objects.requireNonNull(shard);
  }

  @Override
  public Connection getConnection() {
    return (Connection) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Connection.class}, new Handle());
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    throw new SQLFeatureNotSupportedException("a shard's connections all have the pool's user");
  }

  /** Closes the pool. */
  @Override
  public void close() throws Exception {
    if (obtainTargetDataSource() instanceof AutoCloseable pool) {
      pool.close();
    }
  }

  /** Each call goes by the thread's transaction of that moment, since a session may keep its connection across several. */
  private final class Handle implements InvocationHandler {
    private static final Set<String> CONTROLS = Set.of("commit", "rollback", "setAutoCommit", "getAutoCommit");

    /** The transaction in whose callback it was taken, if any. It has had no part in that one. */
    private final Scope ended = Optional.ofNullable(Scope.current()).filter(it -> !it.transaction.isOpen()).orElse(null);
    private Connection own;
    /** That was given back with autocommit off, so whatever had been written on it is lost. */
    private boolean wasCutShort;
    private boolean isClosed;

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      try {
        return switch (method.getName()) {
          case "equals" -> proxy == arguments[0];
          case "hashCode" -> System.identityHashCode(proxy);
          case "toString" -> "a connection to shard " + shard;
          case "isClosed" -> isClosed;
          case "close" -> {
            isClosed = true;
            releaseOwn();
            yield null;
          }
          case "getWarnings", "clearWarnings" -> own == null ? null : method.invoke(own);
          default -> route(method, arguments);
        };
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    }

    private Object route(Method method, Object[] arguments) throws SQLException, ReflectiveOperationException {
      Scope scope = Scope.current();
      if (isClosed) {
        throw new SQLException("the connection has been closed", "08003");
      } else if (scope == null && TransactionSynchronizationManager.isActualTransactionActive()) {
        throw new SQLException("shard \"" + shard + "\" is used in another manager's transaction, which would not commit it "
            + "with the rest; declare a GavelTransactionManager", "25000");
      } else if (scope != null && scope != ended && CONTROLS.contains(method.getName())
          && (arguments == null || arguments[0] instanceof Boolean)) {
        return control(scope, method.getName(), arguments != null && (Boolean) arguments[0]);
      } else if (wasCutShort && method.getName().equals("commit")) {
        throw new SQLException("the connection's own transaction was rolled back when it was used in one of Gavel's", "40000");
      } else if (scope != null && own == null && arguments == null && method.getName().matches("commit|rollback")) {
        // A session that ran no SQL takes its first connection only to end its transaction.
        return null;
      } else if (scope == null || !scope.transaction.isOpen()) {
        own = own == null ? obtainTargetDataSource().getConnection() : own;
        return method.invoke(own, arguments);
      }
      // Threads that each held two of a pool's connections could wait for each other for ever.
      if (own != null) {
        if (!own.getAutoCommit()) {
          wasCutShort = true;
          own.rollback();
        }
        releaseOwn();
      }
      return method.invoke(scope.connection(shard, obtainTargetDataSource()), arguments);
    }

    /** An ORM begins its own transaction with these, and ends it once the real one is over. None joins the shard. */
    private Object control(Scope scope, String name, boolean turnsAutoCommitOn) throws SQLException {
      if (name.equals("getAutoCommit")) {
        return false;
      } else if (scope.transaction.isOpen() && (!name.equals("setAutoCommit") || turnsAutoCommitOn)) {
        scope.setRollbackOnly();
        if (!name.equals("rollback")) {
          throw new SQLException("a branch cannot commit by itself; leave the commit to Gavel", "2D000");
        }
      }
      return null;
    }

    private void releaseOwn() throws SQLException {
      Connection released = own;
      own = null;
      if (released != null) {
        released.close();
      }
    }
  }
}
