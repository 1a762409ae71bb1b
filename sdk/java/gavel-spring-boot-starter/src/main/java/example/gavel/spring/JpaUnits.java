package example.gavel.spring;

import jakarta.persistence.EntityManagerFactory;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import javax.sql.DataSource;
import org.springframework.beans.factory.BeanFactoryUtils;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.orm.jpa.EntityManagerFactoryInfo;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.util.ClassUtils;

/** Finds the persistence units that are on a {@link GavelDataSource}. It names no class of Hibernate, which may be absent. */
final class JpaUnits {
  private static final boolean HAS_HIBERNATE = ClassUtils.isPresent("org.hibernate.Session", JpaUnits.class.getClassLoader());

  private JpaUnits() {}

  static Function<TransactionDefinition, Scope.Orm> of(ListableBeanFactory beans) {
    List<EntityManagerFactory> factories = BeanFactoryUtils.beansOfTypeIncludingAncestors(beans, EntityManagerFactory.class)
        .values().stream().filter(it -> it instanceof EntityManagerFactoryInfo info && isOnAShard(info.getDataSource()))
        .toList();
    for (EntityManagerFactory factory : factories) {
      var unit = (EntityManagerFactoryInfo) factory;
      if (!HAS_HIBERNATE || !HibernateSessions.isHibernates(unit.getNativeEntityManagerFactory())) {
        throw new CannotCreateTransactionException("persistence unit \"" + unit.getPersistenceUnitName()
            + "\" is on a GavelDataSource, but only Hibernate can be flushed into a branch; make that its provider");
      }
    }
    return definition -> HAS_HIBERNATE ? HibernateSessions.of(factories, definition) : new WithoutHibernate(definition.isReadOnly());
  }

  /** Libraries for tracing and logging wrap every data source. */
  private static boolean isOnAShard(DataSource source) {
    try {
      return source instanceof GavelDataSource || source != null && source.isWrapperFor(GavelDataSource.class);
    } catch (SQLException | IllegalStateException e) {
      return false;
    }
  }

  private record WithoutHibernate(boolean isReadOnly, OtherUnits others) implements Scope.Orm {
    WithoutHibernate(boolean isReadOnly) {
      this(isReadOnly, new OtherUnits(OtherUnits::isUnused));
    }

    @Override
    public List<TransactionSynchronization> watchers() {
      return isReadOnly ? List.of() : List.of(others);
    }

    @Override
    public void commit(Runnable decision) {
      if (!isReadOnly) {
        others.check();
      }
      decision.run();
    }
  }
}
