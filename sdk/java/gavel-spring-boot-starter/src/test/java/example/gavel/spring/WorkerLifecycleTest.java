package example.gavel.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;

import example.gavel.Settings;
import example.gavel.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.boot.availability.ApplicationAvailabilityBean;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.LivenessState;
import org.springframework.context.ApplicationListener;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.event.ContextClosedEvent;

class WorkerLifecycleTest {
  @Test
  @Timeout(60)
  void livenessStaysBrokenThoughTheStartEndsLater() throws InterruptedException {
    try (var context = new AnnotationConfigApplicationContext(ApplicationAvailabilityBean.class)) {
      var availability = context.getBean(ApplicationAvailabilityBean.class);
      new WorkerLifecycle(context, null, null, true).stayBroken(new IllegalStateException("refused"));
      AvailabilityChangeEvent.publish(context, LivenessState.CORRECT);
      while (availability.getLivenessState() != LivenessState.BROKEN) {
        Thread.sleep(10);
      }
      assertEquals("refused", ((Throwable) availability.getLastChangeEvent(LivenessState.class).getSource()).getMessage());
    }
  }

  @Test
  void theWorkerHasStoppedBeforeAnyOtherBeanHearsOfTheEnd() {
    var worker = new Worker(new Settings().endpoints(List.of("127.0.0.1:1"))).handle("q", attempt -> null);
    var wasShutDown = new ArrayList<Boolean>();
    try (var context = new AnnotationConfigApplicationContext(); worker) {
      context.addApplicationListener(new ApplicationListener<ContextClosedEvent>() {
        @Override
        public void onApplicationEvent(ContextClosedEvent event) {
          // One that has been shut down ends as it starts.
          CompletableFuture<Void> stopped = worker.start();
          wasShutDown.add(stopped.isDone());
        }
      });
      context.registerBean(Worker.class, () -> worker);
      context.register(GavelAutoConfiguration.class);
      context.refresh();
      context.close();
    }
    assertEquals(List.of(true), wasShutDown);
  }
}
