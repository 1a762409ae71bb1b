package example.gavel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import gavel.v1.Exchange.WorkerReport.Ending;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What a handler's return comes to, once it has begun to complete its job. */
class CompletionTest {
  private static final Ending SUCCESS = Ending.getDefaultInstance();

  private final Attempt attempt = Attempt.forTest(JobSpec.of("q", 1));

  @Test
  void aReturnFollowsItsCompletion() {
    attempt.completion.begin();
    assertTrue(attempt.completion.afterReturn(SUCCESS).hasError());
    attempt.completion.send();
    assertTrue(attempt.completion.afterReturn(SUCCESS).hasUnknown());
    attempt.completion.settle(true);
    assertEquals(SUCCESS, attempt.completion.afterReturn(SUCCESS));
  }

  @Test
  void aTryThatIsRepeatedNoLongerCounts() {
    var tries = new AtomicInteger();
    try (var client = new Client()) {
      assertThrows(SQLException.class, () -> client.runTransaction(tx -> {
        if (tries.incrementAndGet() == 1) {
          tx.complete(attempt, null);
          throw new SQLException("a conflict", "40001");
        }
        throw new SQLException("no more");
      }));
    }
    assertEquals(2, tries.get());
    assertEquals(SUCCESS, attempt.completion.afterReturn(SUCCESS));
  }
}
