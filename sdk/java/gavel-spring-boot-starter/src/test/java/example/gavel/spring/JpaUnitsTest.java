package example.gavel.spring;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import example.gavel.Client;
import jakarta.persistence.EntityManagerFactory;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.support.DefaultListableBeanFactory;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.orm.jpa.EntityManagerFactoryInfo;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.transaction.support.TransactionTemplate;

class JpaUnitsTest {
  @Test
  void anotherProvidersUnitOnAShardIsRefusedBeforeAnyWork() {
    var beans = new DefaultListableBeanFactory();
    Class<?>[] types = {EntityManagerFactory.class, EntityManagerFactoryInfo.class};
    beans.registerSingleton("unit", Proxy.newProxyInstance(getClass().getClassLoader(), types, (self, method, arguments) ->
        switch (method.getName()) {
          case "getDataSource" -> new GavelDataSource("stock", new DriverManagerDataSource());
          case "getNativeEntityManagerFactory" -> self;
          case "getPersistenceUnitName" -> "stock";
          default -> throw new UnsupportedOperationException(method.getName());
        }));
    var manager = new GavelTransactionManager(new Client());
    manager.setBeanFactory(beans);

    var refusal = assertThrows(CannotCreateTransactionException.class, () -> new TransactionTemplate(manager).execute(status -> 1));
    assertTrue(refusal.getMessage().contains("only Hibernate"));
  }
}
