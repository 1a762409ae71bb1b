package example.gavel.spring;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.objenesis.SpringObjenesis;
import org.springframework.transaction.interceptor.TransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAttributeSource;

/**
 * By default Spring commits when a method throws a checked exception, such as that of an interrupt. A handler's attempt
 * would then fail with its SQL committed, and the next would run that SQL again.
 */
final class RollbackRules {
  private RollbackRules() {}

  static void check(ListableBeanFactory beans, Class<?> type, Method handler) {
    if (beans.getBeanNamesForType(GavelTransactionManager.class).length == 0) {
      return;
    }
    for (TransactionAttributeSource source : beans.getBeanProvider(TransactionAttributeSource.class)) {
      TransactionAttribute rules = source.getTransactionAttribute(handler, type);
      for (Class<?> thrown : handler.getExceptionTypes()) {
        Object sample = Modifier.isAbstract(thrown.getModifiers()) ? new Exception() : new SpringObjenesis().newInstance(thrown);
        if (rules != null && !rules.isReadOnly() && !rules.rollbackOn((Throwable) sample)) {
          throw new IllegalStateException(handler + " would commit its SQL though its attempt had failed with "
              + thrown.getSimpleName() + "; use @Transactional(rollbackFor = Exception.class)");
        }
      }
    }
  }
}
