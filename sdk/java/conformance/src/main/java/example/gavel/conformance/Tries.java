package example.gavel.conformance;

import example.gavel.Attempt;
import example.gavel.Client;
import example.gavel.JobSpec;
import example.gavel.OpenTransaction;
import example.gavel.OutcomeUnknownException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

/** Uses a try's connections rightly and wrongly, with no framework. It is run as {@link SpringTeller} is. */
public final class Tries {
  private final Map<String, String> outcomes = new LinkedHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Client client = new Client();
  private final String a;
  private final String b;
  private final DataSource postgres;
  private final DataSource mysql;
  /** On connections of its own. */
  private final JdbcTemplate onlooker;

  private Tries(String[] arguments) {
    a = arguments[0];
    b = arguments[2];
    postgres = new DriverManagerDataSource(Teller.jdbcUrl(arguments[1]));
    mysql = new DriverManagerDataSource(Teller.jdbcUrl(arguments[3]));
    onlooker = new JdbcTemplate(postgres);
  }

  /** Takes {@code SHARD_A URL_A SHARD_B URL_B}. The first is on PostgreSQL, and the second on MySQL. */
  public static void main(String[] arguments) throws SQLException {
    var tries = new Tries(arguments);
    try {
      tries.shareWithThreads();
      tries.loseToThePool();
      tries.askForIsolation();
      tries.lockFirst();
      tries.mistakeOneCallForAnother();
      Agent.say(tries.outcomes);
    } finally {
      tries.threads.shutdown();
    }
  }

  private void shareWithThreads() {
    attempt("joins made together", tx -> {
      var joins = IntStream.range(0, 8).mapToObj(n -> CompletableFuture.supplyAsync(
          () -> told(() -> n % 2 == 0 ? tx.join(a, postgres) : tx.join(b, mysql)), threads)).toList();
      outcomes.put("connections of those joins", "" + joins.stream().map(CompletableFuture::join).distinct().count());
    });
    write("a thread that still writes", tx -> {
      var statement = tx.join(a, postgres).prepareStatement("SELECT pg_sleep(60)");
      threads.submit(() -> statement.execute());
      until(() -> onlooker.queryForObject("SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'", Boolean.class));
    });

    var earlier = new CompletableFuture<Callable<Object>>();
    write("a repeat", tx -> {
      var statement = tx.join(a, postgres).prepareStatement("INSERT INTO ledger VALUES (DEFAULT, 'an earlier try', '')");
      if (earlier.complete(statement::executeUpdate)) {
        throw new SQLException("a conflict", "40001");
      }
      outcomes.put("a statement of an earlier try", told(earlier.join()));
    });
  }

  /** The pool's wrapper is closed behind the branch's back, and then ignores all. Nor does the pool roll back. */
  private void loseToThePool() throws SQLException {
    try (Connection physical = mysql.getConnection()) {
      var isTakenBack = new AtomicBoolean();
      Connection lent = Teller.proxy(Connection.class, (self, method, arguments) -> {
        if (!isTakenBack.get()) {
          return method.invoke(physical, arguments);
        } else if (method.getReturnType() == void.class) {
          return null;
        }
        throw new SQLException("the connection has been given back");
      });
      DataSource pool = Teller.proxy(DataSource.class, (self, method, arguments) -> lent);
      attempt("a connection that its pool takes back", tx -> {
        tx.join(b, pool);
        isTakenBack.set(true);
      });
      outcomes.put("whether that one is closed", "" + physical.isClosed());
    }
  }

  private void askForIsolation() {
    write("a second join at another level", tx -> tx.join(a, postgres, Connection.TRANSACTION_SERIALIZABLE));
    write("a level set after the join", tx -> tx.join(b, mysql).setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE));
    write("the level that it has", tx -> {
      tx.join(a, postgres, Connection.TRANSACTION_READ_COMMITTED);
      Connection drivers = tx.join(b, mysql).getMetaData().getConnection();
      outcomes.put("autocommit in MySQL's driver", "" + drivers.getAutoCommit());
    });
  }

  private void lockFirst() {
    var tries = new AtomicInteger();
    attempt("a lock first", tx -> {
      Connection connection = tx.join(a, postgres, Connection.TRANSACTION_REPEATABLE_READ);
      onlooker.update("UPDATE accounts SET balance = 7");
      execute(connection, "SET LOCAL work_mem = '5MB'");
      try (Connection rival = postgres.getConnection()) {
        rival.setAutoCommit(false);
        execute(rival, tries.incrementAndGet() == 1 ? "LOCK accounts" : "SELECT 1");
        connection.prepareStatement("/* first */ lock table accounts").execute();
      }
      var row = connection.createStatement().executeQuery(
          "SELECT concat_ws(', ', max(balance), current_setting('transaction_isolation'), current_setting('work_mem')) FROM accounts");
      row.next();
      outcomes.put("seen under that lock", row.getString(1) + ", in try " + tries);
    });
    attempt("a lock, after a change", tx -> {
      Connection connection = tx.join(a, postgres, Connection.TRANSACTION_SERIALIZABLE);
      onlooker.update("UPDATE accounts SET balance = 8");
      execute(connection, "LOCK accounts");
      var row = connection.createStatement().executeQuery("SELECT max(balance) FROM accounts");
      row.next();
      outcomes.put("seen after that change", row.getString(1));
    });
    Map.of("a lock alone", List.of("LOCK accounts"), "a lock with more", List.of("LOCK accounts; SELECT 1"),
        "a lock after a savepoint", List.of("SAVEPOINT own", "LOCK accounts"),
        "a lock, and a commit", List.of("LOCK accounts", "INSERT INTO ledger VALUES (DEFAULT, 'torn', ''); COMMIT"))
        .forEach((name, statements) -> attempt(name, tx -> {
          for (String sql : statements) {
            execute(tx.join(a, postgres, Connection.TRANSACTION_REPEATABLE_READ), sql);
          }
        }));
  }

  private void mistakeOneCallForAnother() throws SQLException {
    outcomes.put("a second completion", told(() -> client.runTransaction(tx -> {
      for (String key : List.of("first", "second")) {
        tx.complete(Attempt.forTest(JobSpec.of("q", 1).key(key)), null);
      }
    })));
    try {
      client.runTransaction("outer", tx -> client.withDeadline(Duration.ofSeconds(2)).enqueue(JobSpec.of("q", 1).key("unanswered")));
    } catch (OutcomeUnknownException e) {
      outcomes.put("the key to try again with", e.key());
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    connection.createStatement().execute(sql);
  }

  private void write(String key, OpenTransaction.Work then) {
    attempt(key, tx -> {
      for (Connection connection : List.of(tx.join(a, postgres), tx.join(b, mysql))) {
        execute(connection, "INSERT INTO ledger VALUES (DEFAULT, '" + key + "', '')");
      }
      then.run(tx);
    });
  }

  private void attempt(String name, OpenTransaction.Work work) {
    outcomes.put(name, told(() -> client.runTransaction(work).state()));
  }

  /** What it gives or throws. */
  static String told(Callable<?> work) {
    try {
      return String.valueOf(work.call());
    } catch (Exception e) {
      return e + (e.getCause() == null ? "" : "; " + e.getCause());
    }
  }

  /** The test that runs the program has the time limit. */
  static void until(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(10_000_000);
    }
  }
}
