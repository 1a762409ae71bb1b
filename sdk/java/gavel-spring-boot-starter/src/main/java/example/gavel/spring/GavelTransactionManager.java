package example.gavel.spring;

import example.gavel.Attempt;
import example.gavel.Client;
import example.gavel.GavelException;
import example.gavel.JobSpec;
import example.gavel.OpenTransaction;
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
  private transient Supplier<Function<TransactionDefinition, Scope.Orm>> orms = () -> definition -> Scope.Orm.NONE;

  /** As a bean, it finds the persistence units by itself. */
  public GavelTransactionManager(Client client) {
    this.client = Objects.requireNonNull(client);
  }

  @Override
  public void setBeanFactory(BeanFactory beans) {
    ClassLoader loader = getClass().getClassLoader();
    if (ClassUtils.isPresent("org.hibernate.Session", loader)
        && ClassUtils.isPresent("org.springframework.orm.jpa.EntityManagerHolder", loader)) {
      orms = SingletonSupplier.of(() -> HibernateSessions.of((ListableBeanFactory) beans));
    }
  }

  /**
   * Does the work in a transaction of that key, as {@link Client#runTransaction(String, OpenTransaction.Work)} does, and
   * with its exceptions. Transactional methods that the work calls take part in it.
   */
  public Transaction run(String key, Runnable work) {
    return run(key, TransactionDefinition.withDefaults(), work);
  }

  /** The same, with an isolation level or a timeout. */
  public Transaction run(String key, TransactionDefinition definition, Runnable work) {
    if (TransactionSynchronizationManager.isActualTransactionActive() || definition.isReadOnly()) {
      throw new IllegalTransactionStateException("a transaction with a key can be neither within another, nor read-only");
    }
    try {
      return client.runTransaction(key, attempt -> {
        var template = new TransactionTemplate(this, definition);
        template.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRED);
        runIn(attempt, template, work);
      });
    } catch (SQLException e) {
      throw translate(e);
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

  private void runIn(OpenTransaction attempt, TransactionTemplate template, Runnable work) {
    TransactionSynchronizationManager.bindResource(OpenTransaction.class, attempt);
    try {
      template.executeWithoutResult(status -> work.run());
    } catch (UnexpectedRollbackException | TransactionSystemException e) {
      throw e.getCause() instanceof GavelException cause ? cause : e;
    } finally {
      TransactionSynchronizationManager.unbindResourceIfPossible(OpenTransaction.class);
    }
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
    handle.ended = handle.scope == null ? null : doSuspend(handle);
    var keyed = (OpenTransaction) TransactionSynchronizationManager.unbindResourceIfPossible(OpenTransaction.class);
    var scope = new Scope(keyed == null ? client.begin() : keyed, definition, orms.get().apply(definition));
    if (determineTimeout(definition) != TransactionDefinition.TIMEOUT_DEFAULT) {
      scope.setTimeoutInSeconds(determineTimeout(definition));
    }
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
    ((Handle) handle).scope = null;
    var scope = (Scope) TransactionSynchronizationManager.unbindResource(Scope.class);
    scope.orm.unbind();
    return scope;
  }

  @Override
  protected void doResume(Object handle, Object suspended) {
    TransactionSynchronizationManager.bindResource(Scope.class, suspended);
    ((Scope) suspended).orm.bind();
  }

  /** By {@link #doCommit}, Spring has closed the sessions that it opened by itself. */
  @Override
  protected void prepareForCommit(DefaultTransactionStatus status) {
    if (status.isNewTransaction() && !status.isReadOnly()) {
      ((Handle) status.getTransaction()).scope.orm.checkOtherUnits();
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

  private static void decide(Scope scope) {
    try {
      if (scope.isRollbackOnly() || scope.hasTimeout() && scope.getDeadline().getTime() <= System.currentTimeMillis()) {
        throw new UnexpectedRollbackException("the transaction has timed out, or been marked for rollback");
      } else if (!scope.transaction.isEmpty()) {
        scope.transaction.commit();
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
