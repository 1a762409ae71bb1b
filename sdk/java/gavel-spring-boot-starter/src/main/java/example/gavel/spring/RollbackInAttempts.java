package example.gavel.spring;

import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.PriorityOrdered;
import org.springframework.transaction.NoTransactionException;
import org.springframework.transaction.annotation.AnnotationTransactionAttributeSource;
import org.springframework.transaction.interceptor.RollbackRuleAttribute;
import org.springframework.transaction.interceptor.TransactionAspectSupport;

/**
 * Has a transaction within a handler roll back on any exception that ends it. Spring would commit on a checked one,
 * and the job's next attempt would then repeat the SQL.
 */
final class RollbackInAttempts implements BeanPostProcessor, PriorityOrdered {
  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    if (bean instanceof AnnotationTransactionAttributeSource source) {
      source.addDefaultRollbackRule(new Rule());
    }
    return bean;
  }

  /** The rule must be there before any method's rules are read, which the making of other post-processors can cause. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  /** It matches as widely as can be, so any {@code noRollbackFor} beats it. A method that only takes part leaves it to its caller. */
  private static final class Rule extends RollbackRuleAttribute {
    Rule() {
      super(Throwable.class);
    }

    @Override
    public int getDepth(Throwable thrown) {
      return Attempts.current() != null && Scope.current() != null && isOutermost() ? Integer.MAX_VALUE - 1 : -1;
    }

    private static boolean isOutermost() {
      try {
        return TransactionAspectSupport.currentTransactionStatus().isNewTransaction();
      } catch (NoTransactionException e) {
        // Spring asks about a failed future that a method has returned only after it has left that method.
        return true;
      }
    }
  }
}
