package example.gavel;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.regex.Pattern;

/**
 * A branch's connection or one of its statements, as the application has it. It works only while its try lasts, on any
 * thread. An attempt to end the transaction reaches no database, and fails the whole of it. What gets past this meets
 * the guards in the database.
 */
final class JoinedConnection implements InvocationHandler {
  private static final Pattern ENDING = Pattern.compile(
      "\\s*(ABORT|COMMIT|END|ROLLBACK(?!(\\s+(WORK|TRANSACTION))?\\s+TO\\b))\\b", Pattern.CASE_INSENSITIVE);
  private static final Set<String> HARMLESS = Set.of("close", "isClosed", "getWarnings", "clearWarnings", "hashCode", "toString");
  /** Each runs SQL that cannot be seen here, or gives the means to. */
  private static final Set<String> UNSEEN = Set.of("unwrap", "getMetaData", "setSavepoint");

  private final OpenTransaction transaction;
  private final Branch branch;
  private final Object target;
  /** For a statement: the connection as the application has it, and the SQL that it was prepared with, if any. */
  private final Object parent;
  private final String prepared;

  private JoinedConnection(OpenTransaction transaction, Branch branch, Object target, Object parent, String prepared) {
    this.transaction = transaction;
    this.branch = branch;
    this.target = target;
    this.parent = parent;
    this.prepared = prepared;
  }

  static Connection guard(Branch branch, OpenTransaction transaction) {
    return new JoinedConnection(transaction, branch, branch.connection, null, null).as(Connection.class);
  }

  private <T> T as(Class<T> type) {
    return type.cast(Proxy.newProxyInstance(JoinedConnection.class.getClassLoader(), new Class<?>[] {type}, this));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    String name = method.getName();
    Object first = arguments == null ? null : arguments[0];
    if (name.equals("equals")) {
      return proxy == first;
    } else if (name.equals("getConnection")) {
      return parent;
    } else if (name.equals("unwrap") && ((Class<?>) first).isInstance(proxy)) {
      return proxy;
    } else if (parent == null) {
      if (name.equals("getAutoCommit")) {
        return false;
      } else if (name.equals("close") || name.equals("setAutoCommit") && Boolean.FALSE.equals(first)) {
        return null;
      } else if (name.equals("rollback") && first == null) {
        // Cleaning up after an error must not hide that error.
        transaction.spoil();
        return null;
      }
    }
    if (HARMLESS.contains(name)) {
      return call(method, arguments);
    }

    // The check and the call are one step, or a thread that the try has left running could write after the rollback.
    Lock use = branch.uses.readLock();
    if (!use.tryLock()) {
      throw over();
    }
    try {
      return callWithinTheTry(proxy, method, arguments);
    } finally {
      use.unlock();
    }
  }

  private Object callWithinTheTry(Object proxy, Method method, Object[] arguments) throws Throwable {
    String name = method.getName();
    Object first = arguments == null ? null : arguments[0];
    boolean runsSql = name.startsWith("execute") || name.equals("addBatch");
    String sql = (runsSql || name.startsWith("prepare")) && first instanceof String text ? text : null;
    if (name.equals("commit") || name.equals("setAutoCommit") || sql != null && ENDING.matcher(sql).lookingAt()) {
      transaction.spoil();
    }
    if (!transaction.isUsable()) {
      throw transaction.isSpoilt() ? new SQLException(OpenTransaction.ENDED_EARLY, "2D000") : over();
    }

    if (name.equals("setTransactionIsolation")) {
      // MySQL would take it, but only for the connection's later transactions.
      branch.requireIsolation((Integer) first);
      return null;
    } else if (runsSql) {
      branch.admit(sql == null ? prepared : sql, name.endsWith("Batch"));
    } else if (UNSEEN.contains(name)) {
      branch.admit(null, false);
    }
    Object result = call(method, arguments);
    return parent == null && Statement.class.isAssignableFrom(method.getReturnType())
        ? new JoinedConnection(transaction, branch, result, proxy, sql).as(method.getReturnType()) : result;
  }

  private Object call(Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private static SQLException over() {
    return new SQLException("its transaction is over; wait for all the work that a transaction starts", "2D000");
  }
}
