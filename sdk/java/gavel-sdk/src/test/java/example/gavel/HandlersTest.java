package example.gavel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import gavel.v1.Exchange.WorkerReport.Ending;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SubmissionPublisher;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** What a handler's return or throw comes to. */
class HandlersTest {
  private static final Snooze SNOOZE = new Snooze(Duration.ofSeconds(1));

  record Box(Object content) {}

  private static Ending ending(Handler handler, Hook... hooks) {
    try {
      var handlers = new Handlers(Map.of("q", handler), List.of(hooks), JsonMapper.shared());
      return Ending.newBuilder().setResult(handlers.run(Attempt.forTest(JobSpec.of("q", 1))).result()).build();
    } catch (Exception | Error e) {
      return Endings.of(e);
    }
  }

  private static Ending endingOf(Object returned) {
    return ending(attempt -> returned);
  }

  private static List<Object> placesFor(Object value) {
    return List.of(value, CompletableFuture.completedFuture(value), List.of(value), Map.of("a", value), Optional.of(value),
        new Box(value), new Box(List.of(new Box(value))), new Finish(new TransactionSpec(), value));
  }

  @Test
  void aFutureIsAwaitedWhereverItIs() {
    var task = new FutureTask<>(() -> 7);
    task.run();
    for (Object future : List.of(task, CompletableFuture.completedStage(7))) {
      assertEquals(List.of("7", "7", "[7]", "{\"a\":7}", "7", "{\"content\":7}", "{\"content\":[{\"content\":7}]}", "7"),
          placesFor(future).stream().map(it -> endingOf(it).getResult().toStringUtf8()).toList());
    }
    for (Object place : placesFor(CompletableFuture.failedFuture(new IllegalStateException("no paper")))) {
      assertTrue(endingOf(place).getError().contains("no paper"), place.toString());
    }
  }

  @Test
  void anInterruptDoesNotEndTheWaitForAFuture() {
    var future = new FutureTask<>(() -> 7) {
      @Override
      public Integer get() throws InterruptedException {
        if (isDone()) {
          return 7;
        }
        run();
        throw new InterruptedException();
      }
    };
    assertEquals("7", endingOf(future).getResult().toStringUtf8());
  }

  @Test
  void oneFailureDoesNotEndTheWaitForTheRestOfItsList() {
    var awaited = new ArrayList<String>();
    var second = new FutureTask<>(() -> 2) {
      @Override
      public Integer get() {
        awaited.add("second");
        throw new IllegalStateException("no paper");
      }
    };
    assertTrue(endingOf(List.of(CompletableFuture.failedFuture(SNOOZE), second)).hasError());
    assertEquals(List.of("second"), awaited);
  }

  @Test
  void workThatHasNotBeenDoneIsNoResult() {
    Runnable lambda = () -> { };
    IntUnaryOperator function = number -> number;
    for (Object undone : List.of(lambda, function, List.of(1).stream(), List.of(1).iterator(), new SubmissionPublisher<>(),
        HttpRequest.newBuilder(), JobSpec.of("q", 1))) {
      for (Object place : placesFor(undone)) {
        assertTrue(endingOf(place).hasPermanentError(), place.toString());
      }
    }
    assertTrue(endingOf(List.of(new Finish(new TransactionSpec(), 1))).hasPermanentError());
  }

  @Test
  void theSdksOwnSignalsAreObeyedHoweverTheyCome() {
    for (Object place : placesFor(SNOOZE)) {
      assertEquals(1000, endingOf(place).getSnoozeMs(), place.toString());
    }
    assertTrue(endingOf(new CompletionException(new PermanentFailure("no label"))).hasPermanentError());
    var beside = new Snooze(Duration.ZERO);
    beside.addSuppressed(new IllegalStateException("the file was not closed"));
    assertTrue(endingOf(beside).hasError());
  }

  @Test
  void aResultThatCannotBeEncodedIsDropped() {
    var circle = new ArrayList<>();
    circle.add(circle);
    assertTrue(endingOf(circle).getResult().toStringUtf8().startsWith("gavel: result dropped: "));
  }

  @Test
  void aHookCannotTurnAFailureIntoASuccess() {
    Hook swallowing = (attempt, next) -> new FutureTask<>(next).run();
    assertEquals("7", ending(attempt -> 7, swallowing).getResult().toStringUtf8());
    assertTrue(ending(attempt -> new IllegalStateException(), swallowing).hasError());
    assertFalse(ending(attempt -> 7, (attempt, next) -> { }).hasResult());
    assertFalse(ending(attempt -> 7, (attempt, next) -> List.of(next.call(), next.call())).hasResult());
  }
}
