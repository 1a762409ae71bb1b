package example.gavel.spring;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import example.gavel.Client;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.core.env.MapPropertySource;
import org.springframework.transaction.annotation.EnableTransactionManagement;
import org.springframework.transaction.annotation.RollbackOn;
import org.springframework.transaction.annotation.Transactional;

class RollbackRulesTest {
  @EnableTransactionManagement
  static class Usual {}

  @EnableTransactionManagement(rollbackOn = RollbackOn.ALL_EXCEPTIONS)
  static class Strict {}

  static class Careless {
    @Transactional
    @GavelHandler("q")
    void handle() throws InterruptedException {}
  }

  static class Careful {
    @Transactional(rollbackFor = Exception.class)
    @GavelHandler("q")
    void handle() throws InterruptedException {}
  }

  private static void start(Class<?>... beans) {
    try (var context = new AnnotationConfigApplicationContext()) {
      context.getEnvironment().getPropertySources().addFirst(
          new MapPropertySource("test", Map.of("gavel.worker.enabled", false)));
      context.register(GavelAutoConfiguration.class);
      context.register(beans);
      context.registerBean(GavelTransactionManager.class, () -> new GavelTransactionManager(context.getBean(Client.class)));
      context.refresh();
    }
  }

  @Test
  void aHandlerThatWouldCommitAsItFailsIsRefusedAtTheStart() {
    assertTrue(assertThrows(IllegalStateException.class, () -> start(Usual.class, Careless.class)).getMessage().contains("rollbackFor"));
    start(Usual.class, Careful.class);
    start(Strict.class, Careless.class);
  }
}
