package example.gavel.conformance;

import example.gavel.Client;
import example.gavel.GavelException;
import example.gavel.JobSpec;
import example.gavel.Settings;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;

/** Makes transfers through branches, and can be stopped at any step. It is run as agents/teller.py is. */
public final class Teller {
  private static final int ACCOUNTS = 8;
  private static final int THREADS = 4;

  private final Client client = new Client(new Settings().mapper(Agent.JSON).deadline(Duration.ofSeconds(20)));
  private final String[] arguments;

  private interface Steps {
    void reach(String step) throws IOException, InterruptedException;
  }

  private Teller(String[] arguments) {
    this.arguments = arguments.clone();
  }

  /** Takes {@code SHARD_A URL_A SHARD_B URL_B}, and then {@code once KEY [STEP SIGNAL]} or {@code rush}. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    var teller = new Teller(arguments);
    if (arguments[4].equals("rush")) {
      teller.rush();
      return;
    }
    var isDue = new AtomicBoolean(arguments.length > 6);
    teller.transfer(arguments[5], 0, step -> {
      if (isDue.get() && step.equals(arguments[6]) && isDue.getAndSet(false)) {
        // Sent to the process's id, a stop would wait for another thread to be scheduled, while this one ran on.
        Path thread = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
        new ProcessBuilder("bash", "-c", "kill -s " + arguments[7] + " " + thread).start().waitFor();
      }
    });
  }

  /** From a URL as the adapter takes it. Like Python's teller it does without TLS, which each transfer would set up anew. */
  static String jdbcUrl(String url) {
    URI parts = URI.create(url);
    String driver = parts.getScheme().equals("mysql") ? "mysql" : "postgresql";
    return "jdbc:" + driver + "://" + parts.getHost() + ":" + parts.getPort() + parts.getPath() + "?user=" + parts.getUserInfo()
        + (driver.equals("mysql") ? "&sslMode=DISABLED" : "");
  }

  private void rush() throws IOException, InterruptedException {
    var isOver = new AtomicBoolean();
    var threads = new ArrayList<Thread>();
    for (int i = 0; i < THREADS; i++) {
      threads.add(new Thread(() -> {
        while (!isOver.get()) {
          // Every teller draws from the same few keys at any time, so that attempts race.
          String key = "key-" + System.currentTimeMillis() / 250 + "-" + chance(16);
          transfer(key, chance(ACCOUNTS), step -> Thread.sleep(chance(20) == 0 ? chance(500) : 0));
        }
      }));
    }
    threads.forEach(Thread::start);
    System.in.readAllBytes();
    isOver.set(true);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static int chance(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  private void transfer(String key, int account, Steps steps) {
    // In a rush the first may fail before its prepare, so the second does not wait.
    var turn = new Semaphore(arguments[4].equals("rush") ? Integer.MAX_VALUE / 2 : 0);
    List<DataSource> sources = List.of(source(arguments[1], "a", steps, turn), source(arguments[3], "b", steps, turn));
    var attempts = new ArrayList<String>();
    String answer;
    try {
      answer = client.runTransaction(key, tx -> {
        String attempt = UUID.randomUUID().toString();
        attempts.add(attempt);
        for (int side = 0; side < 2; side++) {
          Connection connection = tx.join(arguments[2 * side], sources.get(side));
          update(connection, "UPDATE accounts SET balance = balance + ? WHERE id = ?", 2 * side - 1, account);
          update(connection, "INSERT INTO ledger VALUES (DEFAULT, ?, ?)", key, attempt);
        }
        tx.enqueue(JobSpec.of("ship", attempt).key("ship-" + key));
      }).state().name().toLowerCase(Locale.ROOT);
    } catch (GavelException e) {
      answer = e.code();
    } catch (SQLException e) {
      answer = "database_error";
    }
    Agent.say(Map.of("key", key, "attempts", attempts, "answer", answer));
  }

  private static void update(Connection connection, String sql, Object first, Object second) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setObject(1, first);
      statement.setObject(2, second);
      statement.executeUpdate();
    }
  }

  /** Branches are prepared at once, so the second waits for its turn, and the steps come in order. */
  private static DataSource source(String url, String side, Steps steps, Semaphore turn) {
    // Spring's own would start its logging, which costs a JVM more than the transfer does.
    return proxy(DataSource.class, (source, getConnection, none) -> {
      Connection connection = DriverManager.getConnection(jdbcUrl(url));
      return proxy(Connection.class, (self, method, arguments) -> {
        Object result = call(connection, method, arguments);
        return method.getName().equals("createStatement") ? watch((Statement) result, side, steps, turn) : result;
      });
    });
  }

  private static Statement watch(Statement statement, String side, Steps steps, Semaphore turn) {
    return proxy(Statement.class, (self, method, arguments) -> {
      String sql = method.getName().equals("execute") ? (String) arguments[0] : "";
      boolean prepares = sql.contains("PREPARE TRANSACTION") || sql.startsWith("XA PREPARE");
      boolean commitsFirst = side.equals("a") && (sql.startsWith("COMMIT PREPARED") || sql.startsWith("XA COMMIT"));
      if (commitsFirst) {
        steps.reach("before committing a");
      } else if (prepares) {
        turn.acquire(side.equals("b") ? 1 : 0);
        steps.reach("before preparing " + side);
      }
      Object result;
      try {
        result = call(statement, method, arguments);
      } finally {
        turn.release(prepares && side.equals("a") ? 1 : 0);
        // Even if a cold JVM was so slow that the adapter has committed the first, and the SDK leaves it the second.
        if (commitsFirst) {
          steps.reach("before committing b");
        }
      }
      if (prepares && side.equals("b")) {
        steps.reach("before submitting");
      }
      return result;
    });
  }

  static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(Teller.class.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
