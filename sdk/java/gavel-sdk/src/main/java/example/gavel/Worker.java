package example.gavel;

import gavel.v1.Exchange.Claim;
import gavel.v1.Exchange.OpenWorker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import tools.jackson.databind.json.JsonMapper;

/** Runs the jobs of some queues. Set it up on one thread, and then call {@link #run} or {@link #start}, once. */
public final class Worker implements AutoCloseable {
  private static final int MOST_SLOTS = 10_000;
  private static final int MOST_QUEUES = 1024;
  /** The grace of a JVM in which {@code System.exit} has been called. A handler that has called it never returns. */
  private static final long EXIT_GRACE_MS = 3000;

  private final Link link;
  private final Link finishLink;
  private final JsonMapper mapper;
  private final Map<String, Handler> handlers = new TreeMap<>();
  private final List<Hook> hooks = new ArrayList<>();
  private String name = "java-" + ProcessHandle.current().pid() + "-" + Client.newKey().substring(24);
  private int slots = 16;
  private long graceMs = Duration.ofDays(3650).toMillis();
  private Session session;
  private boolean isShutDown;

  /** For the cluster that the environment names. */
  public Worker() {
    this(new Settings());
  }

  /** Throws a {@link RefusedException} for settings that can never work. */
  public Worker(Settings settings) {
    link = new Link(settings);
    finishLink = new Link(settings, link.leastLineage);
    mapper = settings.mapper;
  }

  /** A later process of the same name replaces this one. By default the name is unique. */
  public Worker name(String value) {
    checkUnstarted();
    name = Wire.text("a worker's name", value);
    return this;
  }

  /** How many jobs run at once. By default, 16. */
  public Worker slots(int value) {
    checkUnstarted();
    if (value < 1 || value > MOST_SLOTS) {
      throw RefusedException.invalid("slots must be from 1 to " + MOST_SLOTS);
    }
    slots = value;
    return this;
  }

  /** How long jobs may go on after a shutdown, before they are stopped and handed back. By default, to their end. */
  public Worker grace(Duration value) {
    checkUnstarted();
    graceMs = Wire.millis("grace", value);
    return this;
  }

  /** Serves a queue. */
  public Worker handle(String queue, Handler handler) {
    checkUnstarted();
    if (handlers.putIfAbsent(Wire.text("a queue", queue), Objects.requireNonNull(handler)) != null) {
      throw RefusedException.invalid("the queue \"" + queue + "\" has a handler already");
    }
    return this;
  }

  /** Adds a hook. The first is outermost. */
  public Worker around(Hook hook) {
    checkUnstarted();
    hooks.add(Objects.requireNonNull(hook));
    return this;
  }

  /** Runs the hooks and a handler with no cluster. Gives the result or the unsent {@link Finish}, or throws. */
  public Object rehearse(Attempt attempt) throws Exception {
    return new Handlers(handlers, hooks, mapper).run(attempt).value();
  }

  /** Serves until a shutdown, which SIGTERM, SIGINT and an interrupt bring too. Throws whatever else stops it. */
  public void run() {
    CompletableFuture<Void> stopped = start();
    var hook = new Thread(this::close, "gavel-shutdown");
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      stopped.get();
    } catch (InterruptedException e) {
      close();
      Thread.currentThread().interrupt();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof GavelException why ? why : new IllegalStateException("the worker has stopped", e.getCause());
    } finally {
      removeShutdownHook(hook);
    }
  }

  /** Serves on daemon threads, until {@link #shutdown}. The future ends when the worker has, and says why. */
  public synchronized CompletableFuture<Void> start() {
    checkUnstarted();
    if (handlers.isEmpty() || handlers.size() > MOST_QUEUES) {
      throw RefusedException.invalid("a worker needs from 1 to " + MOST_QUEUES + " handlers");
    } else if (isShutDown) {
      return CompletableFuture.completedFuture(null);
    }
    var crew = new Run.Crew(link.loop, new Handlers(handlers, hooks, mapper), new Completer(link, finishLink),
        Thread.currentThread().getContextClassLoader());
    var offer = OpenWorker.newBuilder().setClaim(Claim.newBuilder().setName(name)).addAllQueues(handlers.keySet());
    session = new Session(link, crew, offer.setSlots(slots).build());
    return session.exit.thenAcceptAsync(why -> {
      if (why != null) {
        throw why;
      }
    }, Loop.OTHERS);
  }

  /** Has the worker take no more jobs, and leave once it has reported those that it has. It returns at once. */
  public synchronized void shutdown() {
    isShutDown = true;
    Session started = session;
    if (started == null) {
      return;
    }
    // A job may be what called it, so a stop that nobody asked for is not free.
    boolean isExiting = Thread.getAllStackTraces().values().stream().flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().equals("java.lang.Runtime") && frame.getMethodName().equals("exit"));
    link.loop.execute(() -> started.drain(isExiting ? Math.min(graceMs, EXIT_GRACE_MS) : graceMs,
        isExiting ? Endings.unknown("System.exit was called while it ran") : Endings.HANDED_BACK));
  }

  /** Shuts down, and waits until the worker has left. So a handler calls {@link #shutdown} instead. */
  @Override
  public void close() {
    shutdown();
    if (session != null) {
      session.exit.join();
    }
  }

  private synchronized void checkUnstarted() {
    if (session != null) {
      throw new IllegalStateException("the worker has been started");
    }
  }

  static boolean removeShutdownHook(Thread hook) {
    try {
      return Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException shuttingDown) {
      return false;
    }
  }
}
