package example.gavel.conformance;

import com.zaxxer.hikari.HikariDataSource;
import example.gavel.Attempt;
import example.gavel.Client;
import example.gavel.Job;
import example.gavel.JobSpec;
import example.gavel.spring.GavelDataSource;
import example.gavel.spring.GavelHandler;
import example.gavel.spring.GavelTransactionManager;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.PersistenceContext;
import jakarta.persistence.Table;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.hibernate.engine.spi.SessionImplementor;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.jpa.EntityManagerFactoryBuilder;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.context.annotation.Primary;
import org.springframework.jdbc.core.ConnectionCallback;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * A Spring Boot application that uses {@code @Transactional} rightly and wrongly, over a bank's two databases. Each
 * case writes its name in both ledgers. It prints what each has thrown.
 */
public final class SpringTeller {
  private final Map<String, String> outcomes = new LinkedHashMap<>();
  private final ApplicationContext context;
  private final Clerk clerk;
  private final GavelTransactionManager transactions;
  private final JdbcTemplate a;
  private final JdbcTemplate b;

  /** A row of a ledger. */
  @Entity
  @Table(name = "ledger")
  public static class Entry {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Integer id;
    @Column(name = "`key`")
    String key = "unflushed";
  }

  /** Each pool has two connections, so that one which is not given back is soon missed. */
  @Configuration(proxyBeanMethods = false)
  @EnableAutoConfiguration
  @Import(Clerk.class)
  static class Application {
    private static GavelDataSource source(String shard, String url, boolean autoCommit) {
      var pool = new HikariDataSource();
      pool.setJdbcUrl(Teller.jdbcUrl(url));
      pool.setMaximumPoolSize(2);
      pool.setAutoCommit(autoCommit);
      return new GavelDataSource(shard, pool);
    }

    @Bean
    @Primary
    DataSource a(@Value("${a}") String shard, @Value("${url-a}") String url) {
      return source(shard, url, false);
    }

    @Bean
    DataSource b(@Value("${b}") String shard, @Value("${url-b}") String url) {
      return source(shard, url, true);
    }

    @Bean
    @Primary
    LocalContainerEntityManagerFactoryBean entityManagerFactory(EntityManagerFactoryBuilder builder, DataSource a) {
      return builder.dataSource(a).packages(Entry.class).persistenceUnit("a").build();
    }

    @Bean
    LocalContainerEntityManagerFactoryBean unitB(EntityManagerFactoryBuilder builder, @Qualifier("b") DataSource b) {
      return builder.dataSource(new DelegatingDataSource(b)).packages(Entry.class).persistenceUnit("b").build();
    }

    @Bean
    LocalContainerEntityManagerFactoryBean unitOnNoShard(EntityManagerFactoryBuilder builder, DataSource a) {
      return builder.dataSource(((GavelDataSource) a).getTargetDataSource()).packages(Entry.class).persistenceUnit("none").build();
    }

    @Bean
    GavelTransactionManager transactionManager(Client client) {
      return new GavelTransactionManager(client);
    }
  }

  static class Clerk {
    @PersistenceContext(unitName = "a")
    EntityManager a;
    @PersistenceContext(unitName = "b")
    EntityManager b;
    @PersistenceContext(unitName = "none")
    EntityManager onNoShard;
    private final GavelTransactionManager transactions;

    Clerk(GavelTransactionManager transactions) {
      this.transactions = transactions;
    }

    /** The keys reach the databases only if the sessions are flushed. */
    @Transactional
    void write(String key, Consumer<Entry> thenWithTheSecond) {
      var entry = new Entry();
      for (EntityManager unit : new EntityManager[] {a, b}) {
        entry = new Entry();
        unit.persist(entry);
        entry.key = key;
      }
      transactions.enqueue(JobSpec.of("ship", key).key("ship-" + key));
      thenWithTheSecond.accept(entry);
    }

    @Transactional(propagation = Propagation.REQUIRES_NEW)
    void writeApart(String key) {
      write(key, entry -> { });
    }

    @Transactional(readOnly = true)
    void read(Runnable work) {
      a.createNativeQuery("SELECT count(*) FROM ledger").getSingleResult();
      work.run();
    }

    @Transactional
    @GavelHandler("${a}")
    void handle(Attempt attempt, String key) {
      write(key, entry -> transactions.complete(attempt, "attempt " + attempt.number()));
      if (attempt.number() == 1) {
        throw new IllegalStateException("not yet");
      }
    }

    void writeOnNoShard() {
      onNoShard.persist(new Entry());
    }

    void onHibernatesCommit(Runnable callback) {
      a.unwrap(SessionImplementor.class).getTransaction().registerSynchronization(new Synchronization() {
        @Override
        public void beforeCompletion() {}

        @Override
        public void afterCompletion(int status) {
          if (status == Status.STATUS_COMMITTED) {
            callback.run();
          }
        }
      });
    }
  }

  private SpringTeller(ApplicationContext context) {
    this.context = context;
    clerk = context.getBean(Clerk.class);
    transactions = context.getBean(GavelTransactionManager.class);
    a = new JdbcTemplate(context.getBean("a", DataSource.class));
    b = new JdbcTemplate(context.getBean("b", DataSource.class));
  }

  /** Takes {@code SHARD_A URL_A SHARD_B URL_B}. The first is on PostgreSQL. */
  public static void main(String[] arguments) {
    try (var context = SpringApplication.run(Application.class, "--a=" + arguments[0], "--url-a=" + arguments[1],
        "--b=" + arguments[2], "--url-b=" + arguments[3])) {
      var teller = new SpringTeller(context);
      teller.commit();
      teller.fail();
      teller.endEarly();
      teller.keepASessionOpen();
      Job job = context.getBean(Client.class).enqueue(JobSpec.of(arguments[0], "a job"), Job.Wait.FINISHED);
      teller.outcomes.put("a job", String.valueOf(job.result()));
      Agent.say(teller.outcomes);
    }
  }

  private void commit() {
    write("hibernate", entry -> clerk.onHibernatesCommit(() -> outcomes.put("seen after a commit", count(b, "hibernate"))));
    insert("jdbc", () -> { });
    insert("a savepoint", () -> {
      a.execute("SAVEPOINT own");
      swallow(() -> a.execute("SELECT 1 / 0"));
      a.execute("ROLLBACK TO SAVEPOINT own");
    });
    write("a callback", entry -> afterCommit(() -> {
      write("within a callback", inner -> { });
      b.execute((ConnectionCallback<Void>) SpringTeller::writeAndRollBack);
    }));
    attempt("a refusal in a callback", () -> transactions.run("refusal", () -> clerk.write("a refusal in a callback",
        entry -> afterCommit(() -> context.getBean(Client.class).enqueue(JobSpec.of("ship", 1).key("ship-jdbc"))))));

    var runs = new ArrayList<Boolean>();
    for (int call = 0; call < 2; call++) {
      attempt("keyed", () -> transactions.run("keyed", () -> clerk.write("keyed", entry -> {
        runs.add(true);
        if (runs.size() == 1) {
          a.execute("DO $$ BEGIN RAISE serialization_failure; END $$");
        }
      })));
    }
    outcomes.put("runs of the keyed", String.valueOf(runs.size()));
  }

  private void fail() {
    write("a throw", entry -> {
      attempt("apart", () -> clerk.writeApart("apart"));
      throw new IllegalStateException("out of stock");
    });
    write("a unit on no shard", entry -> clerk.writeOnNoShard());
    write("a failed flush", entry -> entry.key = null);
    write("a failed prepare", entry -> {
      clerk.onHibernatesCommit(() -> outcomes.put("seen after a failure", "a commit"));
      a.execute("CREATE TEMPORARY TABLE scratch (id int)");
    });
    write("a swallowed failure", entry -> write("an inner failure", inner -> {
      throw new IllegalStateException("out of stock");
    }));
    insert("a swallowed error", () -> swallow(() -> a.execute("SELECT 1 / 0")));
    attempt("read-only", () -> clerk.read(() -> b.update("INSERT INTO ledger VALUES (DEFAULT, 'read-only', '')")));
    attempt("another manager", () -> new TransactionTemplate(new DataSourceTransactionManager(a.getDataSource()))
        .executeWithoutResult(status -> b.update("INSERT INTO ledger VALUES (DEFAULT, 'another manager', '')")));
  }

  private void endEarly() {
    for (String sql : new String[] {"ROLLBACK", "COMMIT", "SELECT 1; ROLLBACK", "SELECT 1; COMMIT", "/**/ ROLLBACK AND CHAIN"}) {
      insert(sql, () -> swallow(() -> a.execute(sql)));
    }
    insert("commit()", () -> swallow(() -> a.execute((ConnectionCallback<Void>) SpringTeller::commitAlone)));
    insert("the driver's rollback()", () -> a.execute((ConnectionCallback<Void>) connection -> {
      connection.getMetaData().getConnection().rollback();
      return null;
    }));
    attempt("a rollback, and then a conflict", () -> transactions.run("ended", () -> clerk.write("ended", entry -> {
      a.execute("SELECT 1; ROLLBACK");
      a.execute("DO $$ BEGIN RAISE serialization_failure; END $$");
    })));
  }

  private static Void commitAlone(Connection connection) throws SQLException {
    connection.commit();
    return null;
  }

  private static Void writeAndRollBack(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    connection.createStatement().execute("INSERT INTO ledger VALUES (DEFAULT, 'rolled back in a callback', '')");
    connection.rollback();
    return null;
  }

  private static void afterCommit(Runnable callback) {
    TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
      @Override
      public void afterCommit() {
        callback.run();
      }
    });
  }

  /** As Spring Boot does by default for each web request. The session then has a connection from before. */
  private void keepASessionOpen() {
    EntityManagerFactory factory = context.getBean(EntityManagerFactory.class);
    try (EntityManager session = factory.createEntityManager()) {
      TransactionSynchronizationManager.bindResource(factory, new EntityManagerHolder(session));
      session.createNativeQuery("SELECT 1").getSingleResult();
      write("a throw in a view", entry -> {
        throw new IllegalStateException("out of stock");
      });
      var pool = (HikariDataSource) ((GavelDataSource) a.getDataSource()).getTargetDataSource();
      write("in a view", entry -> outcomes.put("connections in a view", "" + pool.getHikariPoolMXBean().getActiveConnections()));
      attempt("a read in a view", () -> clerk.read(() -> { }));
      session.createNativeQuery("SELECT 1").getSingleResult();
      TransactionSynchronizationManager.unbindResource(factory);
    }
  }

  /** On a connection of its own, which sees only what has been committed. */
  private static String count(JdbcTemplate database, String key) {
    var pool = new JdbcTemplate(((GavelDataSource) database.getDataSource()).getTargetDataSource());
    return pool.queryForObject("SELECT count(*) FROM ledger WHERE ledger.key = ?", String.class, key);
  }

  private void write(String key, Consumer<Entry> then) {
    attempt(key, () -> clerk.write(key, then));
  }

  /** No flush follows, which could fail for reasons of its own. */
  private void insert(String key, Runnable then) {
    attempt(key, () -> new TransactionTemplate(transactions).executeWithoutResult(status -> {
      a.update("INSERT INTO ledger VALUES (DEFAULT, ?, '')", key);
      b.update("INSERT INTO ledger VALUES (DEFAULT, ?, '')", key);
      transactions.enqueue(JobSpec.of("ship", key).key("ship-" + key));
      then.run();
    }));
  }

  private void attempt(String name, Runnable work) {
    String thrown = swallow(work);
    outcomes.put(name, thrown == null ? "committed" : thrown);
  }

  private static String swallow(Runnable work) {
    try {
      work.run();
      return null;
    } catch (RuntimeException e) {
      return e + (e.getCause() == null ? "" : "; " + e.getCause());
    }
  }
}
