package example.gavel;

import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The one thread that owns a link, its calls and its session. None of the application's code ever runs on it. */
final class Loop implements Executor {
  static final System.Logger LOG = System.getLogger("example.gavel");
  /** For what may block: handlers, and the steps of branches. */
  static final ExecutorService OTHERS = Executors.newCachedThreadPool(daemons("gavel-task"));
  private static final long ORIGIN = System.nanoTime();

  private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(1, daemons("gavel-link"));
  /** Is told, on any thread, that an {@link Error} has lost a step or left one half done. It must need no memory. */
  private volatile Runnable onBreak = () -> { };

  Loop() {
    thread.setRemoveOnCancelPolicy(true);
    // It is never shut down, so that no task is ever lost. Its thread ends once there is nothing to do.
    thread.setKeepAliveTime(2, TimeUnit.SECONDS);
    thread.allowCoreThreadTimeOut(true);
  }

  /** Milliseconds, by a monotonic clock. */
  static long now() {
    return (System.nanoTime() - ORIGIN) / 1_000_000;
  }

  static long jitter(long millis, double least, double most) {
    return (long) (millis * ThreadLocalRandom.current().nextDouble(least, most));
  }

  /** An interrupt closes the socket that a virtual thread uses, so such a thread has another take the step. */
  static <T> T uninterrupted(Supplier<T> step) {
    boolean isVirtual = Thread.currentThread().getClass().getName().endsWith("VirtualThread");
    return isVirtual ? CompletableFuture.supplyAsync(step, OTHERS).join() : step.get();
  }

  static void cancel(Future<?> timer) {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  void onBreak(Runnable action) {
    onBreak = action;
  }

  void noteBreak() {
    onBreak.run();
  }

  Future<?> after(long millis, Runnable task) {
    try {
      return thread.schedule(() -> {
        try {
          task.run();
        } catch (RuntimeException | Error e) {
          if (e instanceof Error) {
            noteBreak();
          }
          LOG.log(Level.ERROR, "a step of Gavel's connection failed", e);
        }
      }, millis, TimeUnit.MILLISECONDS);
    } catch (Error e) {
      noteBreak();
      throw e;
    }
  }

  private static ThreadFactory daemons(String name) {
    return task -> {
      var thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }
}
