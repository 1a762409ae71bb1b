package example.gavel.spring;

import jakarta.persistence.EntityManager;
import java.util.Map;
import java.util.function.Predicate;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Fails a commit that would leave out an entity manager's changes. Spring lets any be written to in a transaction. */
final class OtherUnits implements TransactionSynchronization {
  private final Predicate<EntityManagerHolder> isKnownClean;
  private RuntimeException objection;

  OtherUnits(Predicate<EntityManagerHolder> isKnownClean) {
    this.isKnownClean = isKnownClean;
  }

  /** JPA has no way to ask whether an entity manager has changes. A web request's is bound even if the transaction never uses it. */
  static boolean isUnused(EntityManagerHolder holder) {
    return !holder.isSynchronizedWithTransaction();
  }

  /** After every {@code beforeCommit}, and just before Spring closes the entity managers that it has opened. */
  @Override
  public int getOrder() {
    return EntityManagerFactoryUtils.ENTITY_MANAGER_SYNCHRONIZATION_ORDER - 1;
  }

  /** Spring would only log an exception from here. */
  @Override
  public void beforeCompletion() {
    try {
      check();
    } catch (RuntimeException e) {
      objection = e;
    }
  }

  /** Comes last of all, since the flush runs the application's listeners. */
  void check() {
    if (objection != null) {
      throw objection;
    }
    for (Map.Entry<Object, Object> resource : TransactionSynchronizationManager.getResourceMap().entrySet()) {
      // Spring commits such a one only after the decision.
      if (resource.getKey() instanceof EntityManager) {
        throw new IllegalStateException("nothing was committed, since an extended or application-managed EntityManager has joined the "
            + "transaction; use the shared one, of a plain @PersistenceContext");
      } else if (resource.getValue() instanceof EntityManagerHolder holder && holder.getEntityManager().isOpen()
          && !holder.getEntityManager().getTransaction().isActive() && !isKnownClean.test(holder)) {
        throw new IllegalStateException("nothing was committed, since a persistence unit that may have changes is not on a "
            + "GavelDataSource, or is not Hibernate's");
      }
    }
  }
}
