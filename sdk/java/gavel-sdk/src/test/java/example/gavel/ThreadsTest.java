package example.gavel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import gavel.v1.Exchange.Claim;
import gavel.v1.Exchange.Dispatch;
import gavel.v1.Exchange.OpenWorker;
import gavel.v1.Exchange.WorkerReport.Ending;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Nothing that the application does holds up the SDK's own threads, and a worker whose own step fails does not go on. */
class ThreadsTest {
  private static final Settings NOWHERE = new Settings().endpoints(List.of("127.0.0.1:1"));

  private static Run.Crew crew(Link link, Handler handler) {
    return new Run.Crew(link.loop, new Handlers(Map.of("q", handler), List.of(), JsonMapper.shared()), new Completer(link, link), null);
  }

  @Test
  void askingAHandlerToStopDoesNotWaitForItsChannelToClose() throws Exception {
    var isReading = new CompletableFuture<Void>();
    var mayEnd = new CompletableFuture<Integer>();
    var stalled = new InputStream() {
      @Override
      public int read() {
        isReading.complete(null);
        return mayEnd.join();
      }

      @Override
      public void close() {
        mayEnd.join();
      }
    };
    var ending = new CompletableFuture<Ending>();
    Run.Crew crew = crew(new Link(NOWHERE), attempt -> Channels.newChannel(stalled).read(ByteBuffer.allocate(1)));
    var run = new Run(Dispatch.newBuilder().setQueue("q").build(), 1, 1000, crew, ending::complete);
    run.start();
    isReading.join();
    try {
      CompletableFuture.runAsync(() -> run.stop(Endings.STOPPED), crew.loop()).get(30, TimeUnit.SECONDS);
    } finally {
      mayEnd.complete(-1);
    }
    assertEquals(Endings.STOPPED, ending.get(30, TimeUnit.SECONDS));
  }

  @Test
  void anErrorOnTheLoopStopsTheWorker() throws Exception {
    var link = new Link(NOWHERE);
    var session = new Session(link, crew(link, attempt -> null), OpenWorker.newBuilder().setClaim(Claim.newBuilder().setName("w")).build());
    link.loop.execute(() -> {
      throw new OutOfMemoryError("in a test");
    });
    assertEquals("broken", session.exit.get(30, TimeUnit.SECONDS).code());
  }

  @Test
  void aCallsFutureEndsOnAThreadOfTheSdks() throws Exception {
    try (var client = new Client(NOWHERE)) {
      // A callback runs on the thread that ends the future only if nobody else waits for that.
      var thread = new CompletableFuture<String>();
      client.withDeadline(Duration.ofHours(1)).enqueueAsync(JobSpec.of("q", 1), Job.Wait.SAVED)
          .whenComplete((job, error) -> thread.complete(Thread.currentThread().getName()));
      client.close();
      assertTrue(thread.get(30, TimeUnit.SECONDS).startsWith("gavel-task"));
    }
  }
}
