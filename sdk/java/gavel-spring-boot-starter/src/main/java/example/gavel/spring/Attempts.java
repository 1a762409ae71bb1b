package example.gavel.spring;

import example.gavel.Attempt;
import java.util.concurrent.Callable;

/** The attempt whose handler a thread runs, so that its transactions can follow its fate. */
final class Attempts {
  private static final ThreadLocal<Attempt> CURRENT = new ThreadLocal<>();

  private Attempts() {}

  /** Null outside a handler. */
  static Attempt current() {
    return CURRENT.get();
  }

  /** The innermost hook, since another may change threads. */
  static void bind(Attempt attempt, Callable<Object> next) throws Exception {
    Attempt outer = CURRENT.get();
    CURRENT.set(attempt);
    try {
      next.call();
    } finally {
      CURRENT.set(outer);
    }
  }
}
