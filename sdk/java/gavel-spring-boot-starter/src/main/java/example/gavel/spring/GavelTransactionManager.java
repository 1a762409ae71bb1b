package example.gavel.spring;

import example.gavel.Attempt;
import example.gavel.Client;
import example.gavel.GavelException;
import example.gavel.JobSpec;
import example.gavel.OpenTransaction;
import example.gavel.OutcomeUnknownException;
import example.gavel.RefusedException;
import example.gavel.Transaction;
import java.sql.SQLException;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.BeanFactoryAware;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.jdbc.UncategorizedSQLException;
import org.springframework.jdbc.support.SQLExceptionSubclassTranslator;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionSystemException;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.SmartTransactionObject;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.ClassUtils;
import org.springframework.util.function.SingletonSupplier;

/**
 * Commits the SQL of every {@link GavelDataSource} that a transaction uses, through JDBC or Hibernate, or none of it.
 *
 * <p>A commit that was refused throws {@link UnexpectedRollbackException}. One whose outcome is unknown throws
 * {@link TransactionSystemException}. The cause of each is a {@link GavelException}.
 */
public class GavelTransactionManager extends AbstractPlatformTransactionManager implements BeanFactoryAware {
  private final transient Client client;
  private final transient StaleCaches staleCaches;
  private transient Supplier<Function<TransactionDefinition, Scope.Orm>> orms = () -> definition -> Scope.Orm.NONE;

  /** As a bean, it finds the persistence units by itself. */
  public GavelTransactionManager(Client client) {
    this.client = Objects.requireNonNull(client);
    staleCaches = new StaleCaches(client);
  }

  @Override
  public void setBeanFactory(BeanFactory beans) {
    ClassLoader loader = getClass().getClassLoader();
    if (ClassUtils.isPresent("jakarta.persistence.EntityManager", loader)
        && ClassUtils.isPresent("org.springframework.orm.jpa.EntityManagerHolder", loader)) {
      orms = SingletonSupplier.of(() -> JpaUnits.of((ListableBeanFactory) beans));
    }
  }

  /**
   * Does the work in a transaction of that key, as {@link Client#runTransaction(String, OpenTransaction.Work)} does, and
   * with its exceptions. Transactional methods that the work calls take part in it, and give it their isolation level and
   * timeout. The work is not repeated if a session from before it held entities, since the rollback has detached those.
   */
  public Transaction run(String key, Runnable work) {
    return run(key, TransactionDefinition.withDefaults(), work);
  }

  /** The same, with an isolation level or a timeout. */
  public Transaction run(String key, TransactionDefinition definition, Runnable work) {
    if (TransactionSynchronizationManager.isActualTransactionActive() || definition.isReadOnly()) {
      throw new IllegalTransactionStateException("a transaction with a key can be neither within another, nor read-only");
    }
    var template = new TransactionTemplate(this, definition);
    template.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRED);
    var tries = new Tries(template, work);
    try {
      return client.runTransaction(key, tries);
    } catch (SQLException e) {
      throw translate(e);
    } catch (Unrepeatable e) {
      throw tries.failure;
    }
  }

  /** Adds a job to the thread's transaction. It is enqueued if and only if that commits. */
  public void enqueue(JobSpec job) {
    writing().enqueue(job);
  }

  /** Has a job succeed if and only if the thread's transaction commits: see {@link OpenTransaction#complete}. */
  public void complete(Attempt attempt, Object result) {
    writing().complete(attempt, result);
  }

  private static OpenTransaction writing() {
    Scope scope = Scope.current();
    if (scope == null || scope.isReadOnly) {
      throw new IllegalTransactionStateException("this needs a transaction that is not read-only");
    }
    return scope.transaction;
  }

  @Override
  protected Object doGetTransaction() {
    var handle = new Handle();
    handle.scope = Scope.current();
    return handle;
  }

  /** One that has ended is still bound while its callbacks run. Joining it there would commit nothing. */
  @Override
  protected boolean isExistingTransaction(Object handle) {
    Scope scope = ((Handle) handle).scope;
    return scope != null && scope.transaction.isOpen();
  }

  @Override
  protected void doBegin(Object transaction, TransactionDefinition definition) {
    var handle = (Handle) transaction;
    Scope.Orm orm = orms.get().apply(definition);
    handle.ended = handle.scope == null ? null : doSuspend(handle);
    var keyed = (OpenTransaction) TransactionSynchronizationManager.unbindResourceIfPossible(OpenTransaction.class);
    var scope = new Scope(keyed == null ? client.begin() : keyed, definition, orm);
    if (determineTimeout(definition) != TransactionDefinition.TIMEOUT_DEFAULT) {
      scope.setTimeoutInSeconds(determineTimeout(definition));
    }
    scope.isKeyed = keyed != null;
    handle.scope = scope;
    try {
      doResume(handle, scope);
    } catch (RuntimeException | Error e) {
      doCleanupAfterCompletion(handle);
      throw e;
    }
  }

  @Override
  protected Object doSuspend(Object handle) {
    Scope scope = Scope.current();
    if (scope.transaction.isOpen()) {
      scope.orm.beforeSuspension();
    }
    ((Handle) handle).scope = null;
    TransactionSynchronizationManager.unbindResource(Scope.class);
    scope.orm.unbind();
    return scope;
  }

  @Override
  protected void doResume(Object handle, Object suspended) {
    TransactionSynchronizationManager.bindResource(Scope.class, suspended);
    ((Scope) suspended).orm.bind();
  }

  /** This is the only step that Spring also takes for a method that takes part in a transaction. */
  @Override
  protected void prepareSynchronization(DefaultTransactionStatus status, TransactionDefinition definition) {
    super.prepareSynchronization(status, definition);
    if (!status.hasTransaction()) {
      return;
    }
    Scope scope = ((Handle) status.getTransaction()).scope;
    if (status.isNewTransaction()) {
      scope.orm.watchers().forEach(TransactionSynchronizationManager::registerSynchronization);
      return;
    }
    try {
      scope.requireIsolation(definition.getIsolationLevel());
    } catch (SQLException e) {
      throw translate(e);
    }
    int timeout = definition.getTimeout();
    if (scope.isKeyed && timeout != TransactionDefinition.TIMEOUT_DEFAULT
        && (!scope.hasTimeout() || scope.getTimeToLiveInSeconds() > timeout)) {
      scope.setTimeoutInSeconds(timeout);
    }
  }

  @Override
  protected void doCommit(DefaultTransactionStatus status) {
    Scope scope = ((Handle) status.getTransaction()).scope;
    try {
      scope.orm.commit(() -> decide(scope));
    } catch (RuntimeException | Error e) {
      // Spring does not roll back after an exception of its own kind.
      try {
        doRollback(status);
      } catch (RuntimeException also) {
        e.addSuppressed(also);
      }
      throw e;
    }
  }

  private void decide(Scope scope) {
    try {
      if (scope.isRollbackOnly() || scope.hasTimeout() && scope.getDeadline().getTime() <= System.currentTimeMillis()) {
        throw new UnexpectedRollbackException("the transaction has timed out, or been marked for rollback");
      } else if (scope.isAskedToStop()) {
        throw new UnexpectedRollbackException("nothing was committed, since the job's attempt has been asked to stop");
      } else if (!scope.transaction.isEmpty()) {
        submit(scope);
      }
      scope.close();
    } catch (SQLException e) {
      throw translate(e);
    } catch (RefusedException e) {
      throw new UnexpectedRollbackException("nothing was committed: " + e.getMessage(), e);
    } catch (GavelException e) {
      throw new TransactionSystemException("transaction " + e.key() + " may yet commit: " + e.getMessage(), e);
    }
  }

  private void submit(Scope scope) throws SQLException {
    try {
      Transaction outcome = scope.transaction.commit();
      if (!outcome.applied() && !outcome.parts().isEmpty()) {
        scope.orm.cacheEviction().ifPresent(evict -> staleCaches.watch(outcome.key(), evict));
      }
    } catch (OutcomeUnknownException e) {
      scope.orm.cacheEviction().ifPresent(evict -> staleCaches.watch(e.key(), evict));
      throw e;
    }
  }

  @Override
  protected void doRollback(DefaultTransactionStatus status) {
    Scope scope = ((Handle) status.getTransaction()).scope;
    try {
      scope.close();
    } catch (SQLException e) {
      throw new TransactionSystemException("a connection could not be given back", e);
    } finally {
      scope.orm.rollBack();
    }
  }

  @Override
  protected void doSetRollbackOnly(DefaultTransactionStatus status) {
    ((Handle) status.getTransaction()).scope.setRollbackOnly();
  }

  @Override
  protected void doCleanupAfterCompletion(Object transaction) {
    var handle = (Handle) transaction;
    handle.scope.orm.close();
    TransactionSynchronizationManager.unbindResource(Scope.class);
    if (handle.ended != null) {
      doResume(handle, handle.ended);
    }
  }

  private static RuntimeException translate(SQLException error) {
    RuntimeException known = new SQLExceptionSubclassTranslator().translate("preparing a branch", null, error);
    return known == null ? new UncategorizedSQLException("preparing a branch", null, error) : known;
  }

  /** The tries of one {@link #run}. */
  private static final class Tries implements OpenTransaction.Work {
    private final TransactionTemplate template;
    private final Runnable work;
    private boolean hasDetachedEntities;
    private RuntimeException failure;

    Tries(TransactionTemplate template, Runnable work) {
      this.template = template;
      this.work = work;
    }

    @Override
    public void run(OpenTransaction attempt) {
      // Nobody would flush the work's changes to them, and the rest would commit.
      if (hasDetachedEntities) {
        throw new Unrepeatable();
      }
      TransactionSynchronizationManager.bindResource(OpenTransaction.class, attempt);
      try {
        template.executeWithoutResult(status -> {
          hasDetachedEntities = Scope.current().orm.hadEntities();
          work.run();
        });
      } catch (RuntimeException e) {
        boolean isWrapped = e instanceof UnexpectedRollbackException || e instanceof TransactionSystemException;
        failure = isWrapped && e.getCause() instanceof GavelException cause ? cause : e;
        throw failure;
      } finally {
        TransactionSynchronizationManager.unbindResourceIfPossible(OpenTransaction.class);
      }
    }
  }

  /** It has no cause, so it is not taken for a conflict. */
  private static final class Unrepeatable extends RuntimeException {}

  private static final class Handle implements SmartTransactionObject {
    Scope scope;
    /** The transaction in whose callback this one began. */
    Object ended;

    @Override
    public boolean isRollbackOnly() {
      return scope != null && (scope.isRollbackOnly() || scope.orm.isRollbackOnly());
    }
  }
}
