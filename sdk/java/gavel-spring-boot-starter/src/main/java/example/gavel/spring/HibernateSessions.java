package example.gavel.spring;

import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.RollbackException;
import jakarta.transaction.Synchronization;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.commons.logging.LogFactory;
import org.hibernate.FlushMode;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cache.internal.NoCachingRegionFactory;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.engine.spi.SessionImplementor;
import org.springframework.dao.support.DataAccessUtils;
import org.springframework.orm.jpa.EntityManagerFactoryInfo;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.CollectionUtils;

/** A transaction's session of each persistence unit that is on a {@link GavelDataSource}. */
final class HibernateSessions implements Scope.Orm {
  private final List<Unit> units = new ArrayList<>();
  private final TransactionDefinition definition;
  private final List<EntityManagerFactory> factories;
  private final OtherUnits others = new OtherUnits(HibernateSessions::isKnownClean);
  private boolean hadEntities;
  private boolean hasBegun;
  private boolean hasCommitted;
  private RuntimeException failure;

  /** A session that was open already, as for a web request, stays open. */
  private record Unit(EntityManagerFactory factory, EntityManagerHolder holder, Session session, boolean isOwn,
      FlushMode flushMode) {}

  private HibernateSessions(List<EntityManagerFactory> factories, TransactionDefinition definition) {
    this.factories = factories;
    this.definition = definition;
  }

  static Scope.Orm of(List<EntityManagerFactory> factories, TransactionDefinition definition) {
    return new HibernateSessions(factories, definition);
  }

  static boolean isHibernates(EntityManagerFactory factory) {
    return factory instanceof SessionFactory;
  }

  private static boolean isKnownClean(EntityManagerHolder holder) {
    return holder.getEntityManager().getDelegate() instanceof Session session ? !session.isDirty() : OtherUnits.isUnused(holder);
  }

  @Override
  public List<TransactionSynchronization> watchers() {
    return definition.isReadOnly() ? List.of() : List.of(others);
  }

  @Override
  public boolean hadEntities() {
    return hadEntities;
  }

  @Override
  public boolean isLentToThisThread() {
    return units.stream().anyMatch(unit -> !unit.isOwn() && TransactionSynchronizationManager.getResource(unit.factory()) == unit.holder());
  }

  @Override
  public Optional<Runnable> cacheEviction() {
    List<SessionFactory> caching = factories.stream().map(it -> it.unwrap(SessionFactory.class))
        .filter(it -> !(it.unwrap(SessionFactoryImplementor.class).getCache().getRegionFactory() instanceof NoCachingRegionFactory))
        .toList();
    return caching.isEmpty() ? Optional.empty() : Optional.of(() -> caching.forEach(it -> it.getCache().evictAllRegions()));
  }

  @Override
  public void bind() {
    if (hasBegun) {
      units.forEach(unit -> TransactionSynchronizationManager.bindResource(unit.factory(), unit.holder()));
      return;
    }
    hasBegun = true;
    factories.forEach(this::begin);
  }

  private void begin(EntityManagerFactory factory) {
    var open = (EntityManagerHolder) TransactionSynchronizationManager.getResource(factory);
    var holder = open == null ? new EntityManagerHolder(factory.createEntityManager()) : open;
    Session session = holder.getEntityManager().unwrap(Session.class);
    units.add(new Unit(factory, holder, session, open == null, session.getHibernateFlushMode()));
    if (open == null) {
      TransactionSynchronizationManager.bindResource(factory, holder);
    }
    holder.setSynchronizedWithTransaction(true);
    if (definition.isReadOnly()) {
      session.setHibernateFlushMode(FlushMode.MANUAL);
    } else if (session.getHibernateFlushMode() == FlushMode.MANUAL) {
      session.setHibernateFlushMode(FlushMode.AUTO);
    }
    var inner = session.unwrap(SessionImplementor.class);
    // The session's statistics leave out references that have not been loaded.
    hadEntities |= !CollectionUtils.isEmpty(inner.getPersistenceContext().getEntityHoldersByKey());
    if (inner.getJdbcCoordinator().getLogicalConnection().isPhysicallyConnected()) {
      tieConnection(session);
    }
    session.getTransaction().begin();
  }

  /** Any call that reaches its handle ties that to this transaction. This one passes lazy proxies, and joins no shard. */
  private static void tieConnection(Session session) {
    session.doWork(connection -> connection.isWrapperFor(GavelDataSource.class));
  }

  /** A session that has yet to take a connection would take the inner transaction's, for a lazy load. */
  @Override
  public void beforeSuspension() {
    units.forEach(unit -> tieConnection(unit.session()));
  }

  @Override
  public void unbind() {
    units.forEach(unit -> TransactionSynchronizationManager.unbindResource(unit.factory()));
  }

  @Override
  public boolean isRollbackOnly() {
    return units.stream().map(unit -> unit.session().getTransaction()).anyMatch(it -> it.isActive() && it.getRollbackOnly());
  }

  @Override
  public void commit(Runnable decision) {
    commitFrom(0, decision);
  }

  /**
   * Each session's commit takes in the next one's, and the last takes in the decision. So Hibernate's own checks and
   * listeners all run within the branches, and its caches learn of a commit only once there has been one.
   */
  private void commitFrom(int place, Runnable decision) {
    if (place == units.size()) {
      // A later session's listeners may have written to an earlier one.
      for (int earlier = 0; earlier < place - 1 && !definition.isReadOnly(); earlier++) {
        units.get(earlier).session().flush();
      }
      if (!definition.isReadOnly()) {
        others.check();
      }
      decision.run();
      hasCommitted = true;
      return;
    }
    Unit unit = units.get(place);
    try {
      unit.session().getTransaction().registerSynchronization(new Synchronization() {
        @Override
        public void beforeCompletion() {
          try {
            commitFrom(place + 1, decision);
          } catch (RuntimeException e) {
            failure = e;
            throw e;
          }
        }

        @Override
        public void afterCompletion(int status) {}
      });
      unit.session().getTransaction().commit();
    } catch (RuntimeException e) {
      if (!hasCommitted) {
        RuntimeException cause = e instanceof RollbackException && e.getCause() instanceof RuntimeException it ? it : e;
        throw failure != null ? failure
            : DataAccessUtils.translateIfNecessary(cause, ((EntityManagerFactoryInfo) unit.factory()).getJpaDialect());
      }
      LogFactory.getLog(getClass()).error("the transaction has committed, but a step of Hibernate's after it failed", e);
    }
    if (!hasCommitted) {
      throw new UnexpectedRollbackException("a Hibernate session has rolled back, so nothing was committed");
    }
  }

  @Override
  public void rollBack() {
    for (Unit unit : units) {
      if (unit.session().isOpen()) {
        if (unit.session().getTransaction().isActive()) {
          unit.session().getTransaction().rollback();
        }
        unit.session().clear();
      }
    }
  }

  @Override
  public void close() {
    for (Unit unit : units) {
      unit.holder().clear();
      if (unit.isOwn()) {
        TransactionSynchronizationManager.unbindResourceIfPossible(unit.factory());
        EntityManagerFactoryUtils.closeEntityManager(unit.holder().getEntityManager());
      } else if (unit.session().isOpen()) {
        unit.session().setHibernateFlushMode(unit.flushMode());
      }
    }
  }
}
