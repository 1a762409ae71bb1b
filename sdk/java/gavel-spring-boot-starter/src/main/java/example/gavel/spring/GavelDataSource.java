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

  /**
   * It belongs to the transaction in which it is taken or first used, and to that one's thread, even while another
   * transaction runs within. Afterwards it is free again, since a session may keep its connection across several.
   */
  private final class Handle implements InvocationHandler {
    private static final Set<String> CONTROLS = Set.of("commit", "rollback", "setAutoCommit", "getAutoCommit");

    /** The last transaction that it has belonged to, if any. */
    private volatile Scope owner = Optional.ofNullable(Scope.current()).filter(it -> it.transaction.isOpen()).orElse(null);
    private Connection own;
    /** That was given back with autocommit off, so whatever had been written on it is lost. */
    private boolean wasCutShort;
    /** An ORM may turn autocommit back on as it ends, which is not worth taking a connection for. */
    private boolean owesAutoCommit;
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
      if (isClosed) {
        throw new SQLException("the connection has been closed", "08003");
      }
      Scope last = owner;
      boolean isTied = last != null && last.transaction.isOpen();
      if (last != null && last.thread != Thread.currentThread() && (isTied || !last.orm.isLentToThisThread())) {
        throw new SQLException("this connection belongs to another thread's transaction; run its SQL on that thread", "25000");
      }
      Scope scope = isTied ? last : Scope.current();
      if (scope == null && TransactionSynchronizationManager.isActualTransactionActive()) {
        throw new SQLException("shard \"" + shard + "\" is used in another manager's transaction, which would not commit it "
            + "with the rest; declare a GavelTransactionManager", "25000");
      }
      return scope != null && scope.transaction.isOpen() ? within(scope, method, arguments) : outside(scope != null, method, arguments);
    }

    private Object within(Scope scope, Method method, Object[] arguments) throws SQLException, ReflectiveOperationException {
      owner = scope;
      // Threads that each held two of a pool's connections could wait for each other for ever.
      if (own != null) {
        if (!own.getAutoCommit()) {
          wasCutShort = true;
          own.rollback();
        }
        releaseOwn();
      }
      String name = method.getName();
      if (name.equals("isWrapperFor") && arguments[0] == GavelDataSource.class) {
        return false;
      } else if (!CONTROLS.contains(name) || arguments != null && !(arguments[0] instanceof Boolean)) {
        return method.invoke(scope.connection(shard, obtainTargetDataSource()), arguments);
      }
      // An ORM begins its own transaction with these. None joins the shard.
      if (name.equals("getAutoCommit")) {
        return false;
      } else if (arguments == null || (Boolean) arguments[0]) {
        scope.setRollbackOnly();
        if (!name.equals("rollback")) {
          throw new SQLException("a branch cannot commit by itself; leave the commit to Gavel", "2D000");
        }
      }
      return null;
    }

    /** {@code isEnding}: the thread's transaction is over, and ORMs are ending theirs, or callbacks are running. */
    private Object outside(boolean isEnding, Method method, Object[] arguments) throws SQLException, ReflectiveOperationException {
      String name = method.getName();
      if (isEnding && arguments == null && name.matches("commit|rollback") && (own == null || own.getAutoCommit())) {
        // Nothing is pending on it.
        return null;
      } else if (wasCutShort && name.equals("commit")) {
        throw new SQLException("the connection's own transaction was rolled back when it was used in one of Gavel's", "40000");
      } else if (own == null && name.equals("setAutoCommit") && (Boolean) arguments[0]) {
        owesAutoCommit = true;
        return null;
      } else if (own == null) {
        own = obtainTargetDataSource().getConnection();
        if (owesAutoCommit) {
          owesAutoCommit = false;
          own.setAutoCommit(true);
        }
      }
      return method.invoke(own, arguments);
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
