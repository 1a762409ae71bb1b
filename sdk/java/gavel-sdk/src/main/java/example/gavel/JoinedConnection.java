package example.gavel;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.regex.Pattern;

/**
 * A branch's connection, as the application has it. An attempt to end the transaction reaches no database, and fails
 * the whole of it. What gets past this meets the guards in the database.
 */
final class JoinedConnection implements InvocationHandler {
  private static final Pattern ENDING = Pattern.compile(
      "\\s*(ABORT|COMMIT|END|ROLLBACK(?!(\\s+(WORK|TRANSACTION))?\\s+TO\\b))\\b", Pattern.CASE_INSENSITIVE);

  private final OpenTransaction transaction;
  /** The connection, or one of its plain statements. */
  private final Object target;

  private JoinedConnection(OpenTransaction transaction, Object target) {
    this.transaction = transaction;
    this.target = target;
  }

  static <T> T guard(Class<T> type, T target, OpenTransaction transaction) {
    var handler = new JoinedConnection(transaction, target);
    return type.cast(Proxy.newProxyInstance(JoinedConnection.class.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    String name = method.getName();
    Object first = arguments == null ? null : arguments[0];
    if (name.equals("equals")) {
      return proxy == first;
    } else if (target instanceof Connection) {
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

    boolean runsSql = name.startsWith("prepare") || name.startsWith("execute") || name.equals("addBatch");
    if (name.equals("commit") || name.equals("setAutoCommit")
        || runsSql && first instanceof String sql && ENDING.matcher(sql).lookingAt()) {
      transaction.spoil();
    }
    if (!transaction.isUsable() && method.getDeclaringClass() != Object.class && !name.matches("close|isClosed|.*Warnings")) {
      throw new SQLException(transaction.isOpen() ? OpenTransaction.ENDED_EARLY : "its transaction is over", "2D000");
    }
    try {
      Object result = method.invoke(target, arguments);
      return name.equals("createStatement") ? guard(Statement.class, (Statement) result, transaction) : result;
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
