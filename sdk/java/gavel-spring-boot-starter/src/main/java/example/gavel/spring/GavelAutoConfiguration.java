package example.gavel.spring;

import example.gavel.Client;
import example.gavel.Hook;
import example.gavel.Settings;
import example.gavel.Worker;
import java.util.Optional;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import tools.jackson.databind.json.JsonMapper;

/** Gives an application a {@link Client}, and a worker for its {@link GavelHandler} methods. */
@AutoConfiguration
@EnableConfigurationProperties(GavelProperties.class)
public class GavelAutoConfiguration {
  @Bean
  @ConditionalOnMissingBean
  Settings gavelSettings(GavelProperties properties, ObjectProvider<JsonMapper> mapper) {
    return properties.settings().mapper(mapper.getIfUnique(JsonMapper::shared));
  }

  @Bean
  @ConditionalOnMissingBean
  Client gavelClient(Settings settings) {
    return new Client(settings);
  }

  @Bean
  @ConditionalOnMissingBean
  Worker gavelWorker(Settings settings, GavelProperties properties) {
    var worker = new Worker(settings).grace(properties.worker().grace());
    Optional.ofNullable(properties.worker().name()).ifPresent(worker::name);
    Optional.ofNullable(properties.worker().slots()).ifPresent(worker::slots);
    return worker;
  }

  @Bean
  @ConditionalOnClass(name = "org.springframework.jdbc.core.JdbcTemplate")
  static RollbackInAttempts gavelRollbackRule() {
    return new RollbackInAttempts();
  }

  @Bean
  WorkerLifecycle gavelWorkerLifecycle(
      ConfigurableApplicationContext context, Worker worker, ObjectProvider<Hook> hooks, GavelProperties properties) {
    return new WorkerLifecycle(context, worker, hooks, properties.worker().enabled());
  }
}
