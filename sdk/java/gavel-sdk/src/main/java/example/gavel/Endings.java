package example.gavel;

import gavel.v1.Exchange.WorkerReport;
import gavel.v1.Exchange.WorkerReport.Ending;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** How attempts end, in the protocol's words. docs/guides/jobs.md says what each does. */
final class Endings {
  static final Ending STOPPED = Ending.newBuilder().setStopped(WorkerReport.Stopped.getDefaultInstance()).build();
  static final Ending OVERRAN = Ending.newBuilder().setOverran(WorkerReport.Overran.getDefaultInstance()).build();
  static final Ending HANDED_BACK = Ending.newBuilder().setHandedBack("the worker was stopping").build();
  private static final int ERROR_BYTES = 4 << 10;
  private static final int MOST_CAUSES = 20;

  private Endings() {}

  static Ending notStarted(String why) {
    return Ending.newBuilder().setNotStarted(clip(why)).build();
  }

  static Ending error(String why) {
    return Ending.newBuilder().setError(clip(why)).build();
  }

  static Ending permanentError(String why) {
    return Ending.newBuilder().setPermanentError(clip(why)).build();
  }

  static Ending unknown(String why) {
    return Ending.newBuilder().setUnknown(clip(why)).build();
  }

  /** Futures, proxies and reflection wrap what a handler throws, so the SDK's own count as causes too. */
  static Ending of(Throwable thrown) {
    try {
      List<Throwable> chain = causes(thrown);
      String told = String.join("; ", chain.stream().map(Throwable::toString).toList());
      if (chain.stream().anyMatch(PermanentFailure.class::isInstance)) {
        return permanentError(told);
      }
      // A snooze is free, so it must not hide a failure beside it, such as that of a `close`.
      boolean isAlone = chain.stream().allMatch(it -> it.getSuppressed().length == 0);
      if (chain.get(chain.size() - 1) instanceof Snooze snooze && isAlone) {
        return Ending.newBuilder().setSnoozeMs(snooze.delay().toMillis()).build();
      }
      return error(told);
    } catch (RuntimeException | Error e) {
      return error("the handler threw a " + thrown.getClass().getName() + " that cannot be read");
    }
  }

  /** An exception and its causes, which may go round in a circle. */
  static List<Throwable> causes(Throwable thrown) {
    var chain = new ArrayList<Throwable>();
    for (Throwable next = thrown; next != null && chain.size() < MOST_CAUSES; next = next.getCause()) {
      chain.add(next);
    }
    return chain;
  }

  /** Fits any text into an ending, cutting it between characters. */
  static String clip(String text) {
    var bytes = ByteBuffer.allocate(ERROR_BYTES);
    StandardCharsets.UTF_8.newEncoder().onMalformedInput(CodingErrorAction.REPLACE).encode(CharBuffer.wrap(text), bytes, true);
    return new String(bytes.array(), 0, bytes.position(), StandardCharsets.UTF_8);
  }
}
