package example.gavel.conformance;

import com.zaxxer.hikari.HikariDataSource;
import example.gavel.Attempt;
import example.gavel.Client;
import example.gavel.Job;
import example.gavel.JobSpec;
import example.gavel.conformance.SpringTeller.Clerk;
import example.gavel.conformance.SpringTeller.Entry;
import example.gavel.spring.GavelDataSource;
import example.gavel.spring.GavelHandler;
import example.gavel.spring.GavelTransactionManager;
import jakarta.persistence.Cacheable;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.io.IOException;
import java.sql.Connection;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.hibernate.FlushMode;
import org.hibernate.Session;
import org.hibernate.annotations.Cache;
import org.hibernate.annotations.CacheConcurrencyStrategy;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceUtils;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.annotation.Isolation;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.interceptor.TransactionAspectSupport;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Has {@link SpringTeller}'s application mix a transaction with what belongs to another, or to none. It is run as that is. */
public final class SpringTries {
  private static final String CONFLICT = "DO $$ BEGIN RAISE serialization_failure; END $$";

  private final Map<String, String> outcomes = new LinkedHashMap<>();
  private final ApplicationContext context;
  private final Client client;
  private final Clerk clerk;
  private final Service service;
  private final GavelTransactionManager transactions;
  private final EntityManagerFactory factory;
  private final JdbcTemplate a;

  /** A row that Hibernate keeps in its second-level cache. */
  @Entity
  @Table(name = "accounts")
  @Cacheable
  @Cache(usage = CacheConcurrencyStrategy.NONSTRICT_READ_WRITE)
  public static class Account {
    @Id
    int id;
    int balance;
  }

  static class Service {
    @Transactional
    Object plainly(Callable<?> work) throws Exception {
      return work.call();
    }

    @Transactional(noRollbackFor = IOException.class)
    Object despiteIo(Callable<?> work) throws Exception {
      return work.call();
    }

    @Transactional(propagation = Propagation.REQUIRES_NEW)
    void apart(Runnable work) {
      work.run();
    }

    @Transactional(isolation = Isolation.READ_COMMITTED)
    Object loosely(Callable<?> work) throws Exception {
      return work.call();
    }

    @Transactional(isolation = Isolation.SERIALIZABLE)
    void serially(Runnable work) {
      work.run();
    }
  }

  static class Handlers {
    private final Service service;
    private final Clerk clerk;
    private final GavelTransactionManager transactions;

    Handlers(Service service, Clerk clerk, GavelTransactionManager transactions) {
      this.service = service;
      this.clerk = clerk;
      this.transactions = transactions;
    }

    @GavelHandler("${b}")
    Object handle(Attempt attempt, String key) throws Exception {
      Callable<?> work = () -> {
        clerk.write(key, entry -> { });
        if (key.contains("exception")) {
          throw new IOException("no paper");
        } else if (key.contains("future")) {
          return CompletableFuture.failedFuture(new IOException("no paper"));
        } else if (key.contains("completion")) {
          transactions.complete(attempt, null);
          TransactionAspectSupport.currentTransactionStatus().setRollbackOnly();
        } else {
          Tries.until(attempt::isStopRequested);
          Thread.interrupted();
        }
        return null;
      };
      return key.contains("allowed") ? service.despiteIo(work) : service.plainly(work);
    }
  }

  private SpringTries(ApplicationContext context) {
    this.context = context;
    client = context.getBean(Client.class);
    clerk = context.getBean(Clerk.class);
    service = context.getBean(Service.class);
    transactions = context.getBean(GavelTransactionManager.class);
    factory = context.getBean(EntityManagerFactory.class);
    a = new JdbcTemplate(context.getBean("a", DataSource.class));
  }

  /** Takes {@code SHARD_A URL_A SHARD_B URL_B}. The first is on PostgreSQL. */
  public static void main(String[] arguments) {
    try (var context = SpringApplication.run(new Class<?>[] {SpringTeller.Application.class, Service.class, Handlers.class},
        new String[] {"--a=" + arguments[0], "--url-a=" + arguments[1], "--b=" + arguments[2], "--url-b=" + arguments[3],
            "--spring.jpa.properties.hibernate.cache.region.factory_class=" + MapCaches.class.getName()})) {
      var tries = new SpringTries(context);
      tries.lendConnections();
      tries.leaveEntitiesOut();
      tries.keepASessionOpen();
      tries.askForIsolation();
      tries.runHandlers(arguments[2]);
      tries.loseAnAnswer();
      Agent.say(tries.outcomes);
    }
  }

  private void lendConnections() {
    write("an inner transaction", entry -> {
      EntityManager outer = EntityManagerFactoryUtils.getTransactionalEntityManager(factory);
      outer.flush();
      service.apart(() -> outcomes.put("rows that the outer session sees in it",
          "" + outer.createNativeQuery("SELECT count(*) FROM ledger WHERE key = 'an inner transaction'").getSingleResult()));
    });
    var lent = new AtomicReference<Connection>();
    write("a try that lends its connection", entry -> {
      lent.set(((GavelDataSource) a.getDataSource()).getConnection());
      outcomes.put("another thread", writeOnAnotherThread(DataSourceUtils.getConnection(a.getDataSource())));
      throw new IllegalStateException("out of stock");
    });
    outcomes.put("a thread that a failed try has left", writeOnAnotherThread(lent.get()));
  }

  private static String writeOnAnotherThread(Connection connection) {
    return CompletableFuture.supplyAsync(() -> Tries.told(() -> {
      connection.setAutoCommit(true);
      return connection.createStatement().executeUpdate("INSERT INTO ledger VALUES (DEFAULT, 'apart', '')");
    })).join();
  }

  private void leaveEntitiesOut() {
    try (EntityManager own = factory.createEntityManager()) {
      write("an entity manager that joins", entry -> {
        own.joinTransaction();
        own.find(Account.class, 0).balance = 1;
      });
    }
    write("a read of another unit", entry -> EntityManagerFactoryUtils
        .getTransactionalEntityManager(context.getBean("unitOnNoShard", EntityManagerFactory.class)).find(Account.class, 0));
    write("a listener's change to another unit", entry -> TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void beforeCommit(boolean isReadOnly) {
            clerk.writeOnNoShard();
          }
        }));
  }

  private void keepASessionOpen() {
    inAView(session -> {
      session.unwrap(Session.class).setHibernateFlushMode(FlushMode.MANUAL);
      outcomes.put("a manual flush mode", Tries.told(() -> service.plainly(() -> session.find(Account.class, 1).balance = 1)));
    });
    inAView(session -> {
      Account account = session.find(Account.class, 2);
      repeat("a repeat with an entity from before", () -> account.balance++);
    });
    inAView(session -> {
      session.getReference(Account.class, 2);
      repeat("a repeat with a reference from before", () -> { });
    });
    inAView(session -> repeat("a repeat with none", () -> session.find(Account.class, 3).balance++));
    inAView(session -> {
      session.createNativeQuery("SELECT 1").getSingleResult();
      outcomes.put("connections of a view that begins with JDBC", Tries.told(() -> service.plainly(() -> {
        a.execute("SELECT 1");
        return poolOfA().getHikariPoolMXBean().getActiveConnections();
      })));
      Object holder = TransactionSynchronizationManager.getResource(factory);
      outcomes.put("a view that moves to another thread", CompletableFuture.supplyAsync(() -> Tries.told(() -> {
        TransactionSynchronizationManager.bindResource(factory, holder);
        return session.createNativeQuery("SELECT 1").getSingleResult();
      }), task -> new Thread(task).start()).join());
    });
  }

  private HikariDataSource poolOfA() {
    return (HikariDataSource) ((GavelDataSource) a.getDataSource()).getTargetDataSource();
  }

  private void repeat(String key, Runnable change) {
    var tries = new AtomicInteger();
    outcomes.put(key, Tries.told(() -> transactions.run(key.replace(' ', '-'), () -> clerk.write(key, entry -> {
      change.run();
      a.execute(tries.incrementAndGet() == 1 ? CONFLICT : "SELECT 1");
    })).state()));
  }

  private void inAView(Consumer<EntityManager> request) {
    try (EntityManager session = factory.createEntityManager()) {
      TransactionSynchronizationManager.bindResource(factory, new EntityManagerHolder(session));
      request.accept(session);
      TransactionSynchronizationManager.unbindResource(factory);
    }
  }

  private void askForIsolation() {
    transactions.run("level", () -> service.serially(
        () -> outcomes.put("a keyed method's level", a.queryForObject("SHOW transaction_isolation", String.class))));
    service.serially(() -> outcomes.put("a lock through Hibernate", Tries.told(() -> EntityManagerFactoryUtils
        .getTransactionalEntityManager(factory).createNativeQuery("LOCK accounts").executeUpdate())));
    var pool = new DriverManagerDataSource(poolOfA().getJdbcUrl()
        + "&readOnlyMode=ignore&options=-c%20default_transaction_isolation=serializable");
    var strict = new JdbcTemplate(new GavelDataSource(context.getEnvironment().getProperty("a"), pool));
    outcomes.put("the level under a helper that asks for less", Tries.told(() -> service.plainly(
        () -> service.loosely(() -> strict.queryForObject("SHOW transaction_isolation", String.class)))));
    outcomes.put("a write where read-only is a hint", Tries.told(() -> {
      clerk.read(() -> strict.update("UPDATE accounts SET balance = 1"));
      return "COMMITTED";
    }));
    write("a level after the join", entry -> service.serially(() -> { }));
  }

  private void runHandlers(String queue) {
    for (String key : List.of("a checked exception", "an exception that is allowed", "a failed future", "an undone completion", "a stop")) {
      var spec = JobSpec.of(queue, key).maxAttempts(1);
      Job job = client.enqueue(key.equals("a stop") ? spec.timeout(Duration.ofSeconds(1)) : spec, Job.Wait.FINISHED);
      outcomes.put(key, job.state() + ": " + job.error());
    }
  }

  /** The test keeps the answer back, and the adapter from committing until it sees the job "resume". */
  private void loseAnAnswer() {
    var hasty = new GavelTransactionManager(client.withDeadline(Duration.ofSeconds(2)));
    hasty.setBeanFactory(context);
    outcomes.put("a lost answer", Tries.told(() -> new TransactionTemplate(hasty).execute(status -> {
      hasty.enqueue(JobSpec.of("q", 1).key("unanswered"));
      return EntityManagerFactoryUtils.getTransactionalEntityManager(factory).find(Account.class, 4).balance = 1;
    })));
    Callable<Integer> balance = () -> factory.callInTransaction(session -> session.find(Account.class, 4).balance);
    outcomes.put("the cached balance meanwhile", Tries.told(balance));
    client.enqueue(JobSpec.of("q", 1).key("resume"));
    Tries.until(() -> Tries.told(balance).equals("1"));
  }

  private void write(String key, Consumer<Entry> then) {
    outcomes.put(key, Tries.told(() -> {
      clerk.write(key, then);
      return "COMMITTED";
    }));
  }
}
