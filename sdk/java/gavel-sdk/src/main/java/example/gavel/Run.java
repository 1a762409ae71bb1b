package example.gavel;

import gavel.v1.Exchange.Dispatch;
import gavel.v1.Exchange.WorkerReport.Ending;
import java.lang.System.Logger.Level;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** One dispatch, from its arrival to its ending. It has a thread of its own, which the loop may ask to stop. */
final class Run {
  private final Dispatch dispatch;
  private final Attempt attempt;
  private final Crew crew;
  private final long leaseMs;
  /** Is given its endings, on the loop. Only {@code overran} is followed by another. */
  private final Consumer<Ending> report;
  private final long arrivedAt = Loop.now();
  /** Guards {@code hasLeftThread}. It is not the run's own monitor, which the loop takes. */
  private final Object interrupting = new Object();

  private boolean hasLeftThread;
  private Thread thread;
  private Future<?> timer;
  private boolean isFinishing;
  /** What to report once the handler has stopped, if it has been asked to. */
  private Ending whenStopped;
  private boolean isOver;

  /** What the runs of a worker share. */
  record Crew(Loop loop, Handlers handlers, Completer completer, ClassLoader classLoader) {}

  Run(Dispatch dispatch, long epoch, long leaseMs, Crew crew, Consumer<Ending> report) {
    this.dispatch = dispatch;
    this.crew = crew;
    this.leaseMs = leaseMs;
    this.report = report;
    attempt = new Attempt(dispatch, epoch, crew.handlers().mapper);
  }

  void start() {
    try {
      Loop.OTHERS.execute(this::run);
    } catch (OutOfMemoryError e) {
      end(Endings.notStarted("the worker could not start a thread: " + e));
    }
  }

  /** Asks the handler to stop. The first such ending stands, and is reported once it has. */
  synchronized void stop(Ending ending) {
    if (isOver || whenStopped != null) {
      return;
    } else if (thread == null) {
      end(Endings.notStarted("it was stopped before its handler was called"));
      return;
    }
    whenStopped = ending;
    interrupt();
  }

  synchronized boolean isOver() {
    return isOver;
  }

  /** Reports a handler that has been asked to stop, and has not. It is only for a process that is ending. */
  synchronized void giveUp() {
    end(whenStopped);
  }

  /** Reports nothing more. A handler whose own transaction has settled it is left to return in peace. */
  synchronized void forget(boolean isSettled) {
    if (!isOver && thread != null && (!isSettled || isFinishing)) {
      interrupt();
    }
    isOver = true;
    Loop.cancel(timer);
  }

  /** Not on the loop, since an interrupt closes any channel that the thread reads, and that can block. */
  private void interrupt() {
    attempt.requestStop();
    Thread target = thread;
    Loop.OTHERS.execute(() -> {
      synchronized (interrupting) {
        if (!hasLeftThread) {
          target.interrupt();
        }
      }
    });
  }

  private void run() {
    try {
      runAndReport();
    } catch (Error e) {
      // The handler's own are caught within, so this job's ending may have been lost.
      crew.loop().noteBreak();
      throw e;
    }
  }

  private void runAndReport() {
    if (!begin()) {
      return;
    }
    Ending ending;
    Throwable failure = null;
    try {
      Thread.currentThread().setContextClassLoader(crew.classLoader());
      Handlers.Return returned = crew.handlers().run(attempt);
      ending = returned.finish() != null && beginFinish() ? crew.completer().complete(returned.finish())
          : attempt.completion.afterReturn(Ending.newBuilder().setResult(returned.result()).build());
    } catch (Throwable thrown) {
      failure = thrown;
      ending = Endings.of(thrown);
    }
    boolean hasFailed = !ending.hasResult() && !ending.hasSnoozeMs();
    boolean counts = finish(ending);
    synchronized (interrupting) {
      hasLeftThread = true;
    }
    if (counts && hasFailed) {
      String message = "attempt " + attempt.number() + " of job \"" + attempt.key() + "\" failed";
      Loop.LOG.log(Level.WARNING, failure == null ? message + ": " + ending : message, failure);
    }
  }

  private synchronized boolean begin() {
    if (dispatch.getTimeoutMs() > 0 && Loop.now() - arrivedAt >= dispatch.getStartWithinMs()) {
      end(Endings.notStarted("its handler could not be called in time"));
    }
    if (isOver) {
      return false;
    }
    thread = Thread.currentThread();
    if (dispatch.getTimeoutMs() > 0) {
      timer = crew.loop().after(dispatch.getTimeoutMs(), this::timeOut);
    }
    return true;
  }

  private synchronized void timeOut() {
    if (!isFinishing && !isOver) {
      stop(Endings.STOPPED);
      timer = crew.loop().after(leaseMs, this::overrun);
    }
  }

  private synchronized void overrun() {
    if (!isOver) {
      whenStopped = Endings.STOPPED;
      report.accept(Endings.OVERRAN);
    }
  }

  /** The handler's work is done, so its timeout no longer counts. */
  private synchronized boolean beginFinish() {
    isFinishing = !isOver && whenStopped == null;
    if (isFinishing) {
      // An interrupt that the handler left set is none of the worker's.
      Thread.interrupted();
    }
    return isFinishing;
  }

  /** Returns whether the handler's own ending counts. */
  private synchronized boolean finish(Ending ending) {
    attempt.completion.close();
    boolean counts = !isOver && (whenStopped == null || isFinishing && ending.hasResult());
    end(counts ? ending : whenStopped);
    return counts;
  }

  private synchronized void end(Ending ending) {
    if (!isOver) {
      isOver = true;
      Loop.cancel(timer);
      crew.loop().execute(() -> report.accept(ending));
    }
  }
}
