package example.gavel.spring;

import example.gavel.Hook;
import example.gavel.Worker;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.commons.logging.LogFactory;
import org.springframework.aop.framework.autoproxy.AutoProxyUtils;
import org.springframework.aop.scope.ScopedProxyUtils;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.boot.availability.ApplicationAvailability;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.LivenessState;
import org.springframework.context.ApplicationListener;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.SmartLifecycle;
import org.springframework.context.event.ContextClosedEvent;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.util.ClassUtils;

/** Gives the worker its handlers and hooks, starts it after every other bean, and stops it before them. */
final class WorkerLifecycle implements SmartInitializingSingleton, SmartLifecycle, ApplicationListener<ContextClosedEvent>, Ordered {
  private static final boolean HAS_TRANSACTIONS =
      ClassUtils.isPresent("org.springframework.jdbc.core.JdbcTemplate", WorkerLifecycle.class.getClassLoader());

  private final ConfigurableApplicationContext context;
  private final Worker worker;
  private final ObjectProvider<Hook> hooks;
  private final boolean isEnabled;
  private boolean hasHandlers;
  private volatile CompletableFuture<Void> stopped = CompletableFuture.completedFuture(null);

  WorkerLifecycle(ConfigurableApplicationContext context, Worker worker, ObjectProvider<Hook> hooks, boolean isEnabled) {
    this.context = context;
    this.worker = worker;
    this.hooks = hooks;
    this.isEnabled = isEnabled;
  }

  /** It goes by the beans' types, so that a lazy bean's handlers are found too. */
  @Override
  public void afterSingletonsInstantiated() {
    hooks.orderedStream().forEach(worker::around);
    worker.around(Attempts::bind);
    for (String name : context.getBeanNamesForType(Object.class)) {
      Class<?> type = AutoProxyUtils.determineTargetClass(context.getBeanFactory(), name);
      if (type == null || ScopedProxyUtils.isScopedTarget(name) || !AnnotationUtils.isCandidateClass(type, GavelHandler.class)) {
        continue;
      }
      MethodIntrospector.MetadataLookup<GavelHandler> lookup =
          method -> AnnotatedElementUtils.findMergedAnnotation(method, GavelHandler.class);
      MethodIntrospector.selectMethods(type, lookup).forEach((method, annotation) -> {
        String queue = context.getEnvironment().resolveRequiredPlaceholders(annotation.value());
        if (HAS_TRANSACTIONS) {
          RollbackRules.check(context, type, method);
        }
        worker.handle(queue, new HandlerMethod(context.getBean(name), type, method));
        hasHandlers = true;
      });
    }
  }

  @Override
  public void start() {
    if (!isEnabled || !hasHandlers) {
      return;
    }
    stopped = worker.start();
    // The worker's own threads do not keep the JVM running.
    var keeper = new Thread(this::awaitStop, "gavel-worker");
    keeper.setDaemon(false);
    keeper.start();
  }

  private void awaitStop() {
    try {
      stopped.join();
    } catch (CompletionException e) {
      LogFactory.getLog(getClass()).error("Gavel's worker has stopped, and takes no more jobs", e.getCause());
      stayBroken(e.getCause());
    }
  }

  /** Spring Boot calls the application live once it has started, whatever was said before, and tells its listeners in no set order. */
  void stayBroken(Throwable why) {
    if (context.isActive()) {
      ApplicationAvailability availability = context.getBeanProvider(ApplicationAvailability.class).getIfAvailable();
      if (availability == null || availability.getState(LivenessState.class) != LivenessState.BROKEN) {
        AvailabilityChangeEvent.publish(context, why, LivenessState.BROKEN);
      }
      if (availability != null) {
        CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(() -> stayBroken(why));
      }
    }
  }

  /** A phase would be too late: beans of the default one stop side by side, and others, such as executors, at this very event. */
  @Override
  public void onApplicationEvent(ContextClosedEvent event) {
    if (event.getApplicationContext() == context) {
      worker.close();
    }
  }

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public void stop() {
    worker.close();
  }

  @Override
  public void stop(Runnable callback) {
    worker.shutdown();
    stopped.whenComplete((nothing, error) -> callback.run());
  }

  @Override
  public boolean isRunning() {
    return !stopped.isDone();
  }

  /** A worker runs once, so a context that tests pause and restart leaves it be. */
  @Override
  public boolean isPauseable() {
    return false;
  }
}
