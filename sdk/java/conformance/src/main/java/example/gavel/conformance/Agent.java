package example.gavel.conformance;

import example.gavel.Attempt;
import example.gavel.Client;
import example.gavel.Finish;
import example.gavel.GavelException;
import example.gavel.Job;
import example.gavel.JobSpec;
import example.gavel.OutcomeUnknownException;
import example.gavel.PermanentFailure;
import example.gavel.RefusedException;
import example.gavel.Settings;
import example.gavel.Snooze;
import example.gavel.Transaction;
import example.gavel.TransactionSpec;
import example.gavel.Worker;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Lets the conformance suite drive this SDK. sdk/conformance/README.md describes what it must do. */
public final class Agent {
  static final JsonMapper JSON = JsonMapper.builder().enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED).build();
  private static final boolean STAYS = System.getenv("STAYS") != null;
  private static final PrintStream EVENTS = System.out;

  static {
    // Logback is on the class path, and would write there.
    System.setOut(System.err);
  }

  private Agent() {}

  /** Takes {@code client}, or {@code worker NAME QUEUE}. */
  public static void main(String[] arguments) throws IOException {
    if (arguments[0].equals("client")) {
      answerCalls();
      return;
    }
    // After a signal, the JVM would end as soon as the worker has, and with the signal's code.
    var said = new CompletableFuture<Void>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      said.join();
      Runtime.getRuntime().halt(0);
    }));
    try {
      say(Map.of("exit", work(arguments[1], arguments[2])));
      if (STAYS) {
        System.in.readAllBytes();
      }
    } finally {
      said.complete(null);
    }
  }

  static synchronized void say(Object event) {
    EVENTS.writeBytes((JSON.writeValueAsString(event) + "\n").getBytes(StandardCharsets.UTF_8));
    EVENTS.flush();
  }

  private static Optional<Duration> millisIn(String variable) {
    return Optional.ofNullable(System.getenv(variable)).map(Long::parseLong).map(Duration::ofMillis);
  }

  private static Settings settings() {
    var settings = new Settings().mapper(JSON);
    millisIn("KEEPALIVE_TIMEOUT_MS").ifPresent(settings::keepaliveTimeout);
    return settings;
  }

  private static void answerCalls() throws IOException {
    var clients = new HashMap<Integer, Client>();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      JsonNode call = JSON.readTree(line);
      Client client = clients.computeIfAbsent(call.path("client").asInt(0), number -> new Client(settings()));
      new Thread(() -> say(answer(client, call).put("id", call.get("id").asInt()))).start();
    }
  }

  private static ObjectNode answer(Client shared, JsonNode call) {
    Client client = shared.withDeadline(Duration.ofMillis(call.get("deadline_ms").asLong()));
    String key = call.path("key").asString("");
    String action = call.get("do").asString();
    String wait = call.path("wait").asString(action.equals("transact") ? "decided" : "saved").toUpperCase(Locale.ROOT);
    try {
      return switch (action) {
        case "enqueue" -> describe(client.enqueue(job(call), Job.Wait.valueOf(wait)));
        case "get_job" -> describe(client.getJob(key, Job.Wait.valueOf(wait)));
        case "cancel_job" -> describe(client.cancelJob(key));
        case "transact" -> describe(client.transact(transaction(call), Transaction.Wait.valueOf(wait)));
        case "get_transaction" -> describe(client.getTransaction(key, Transaction.Wait.valueOf(wait)));
        default -> throw new IllegalArgumentException("this SDK has no " + action);
      };
    } catch (GavelException e) {
      String kind = e instanceof RefusedException ? "refused" : e instanceof OutcomeUnknownException ? "unknown" : "other";
      return JSON.createObjectNode().put("key", e.key()).put("code", e.code()).put("message", e.getMessage()).put("kind", kind);
    }
  }

  private static ObjectNode describe(Job job) {
    return JSON.createObjectNode().put("key", job.key()).put("state", job.state().name().toLowerCase(Locale.ROOT))
        .put("duplicate", job.duplicate()).put("attempts", job.attempts()).put("result", Objects.toString(job.result(), ""))
        .put("error", Objects.toString(job.error(), "")).put("wait_reason", job.waitReason())
        .put("due_at", job.dueAt() == null ? null : job.dueAt().toEpochMilli());
  }

  private static ObjectNode describe(Transaction it) {
    return JSON.createObjectNode().put("key", it.key()).put("state", it.state().name().toLowerCase(Locale.ROOT))
        .put("duplicate", it.duplicate()).put("applied", it.applied()).put("reason", Objects.toString(it.reason(), ""))
        .put("retryable", it.retryable()).putPOJO("jobs", it.jobs())
        .putPOJO("written_off", it.parts().stream().filter(Transaction.Part::writtenOff).map(Transaction.Part::shard).toList());
  }

  private static JobSpec job(JsonNode order) {
    JobSpec job = JobSpec.of(order.path("queue").asString(""), order.get("payload"));
    for (var member : order.properties()) {
      JsonNode value = member.getValue();
      job = switch (member.getKey()) {
        case "key" -> job.key(value.asString());
        case "priority" -> job.priority(value.asInt());
        case "delay_ms" -> job.delay(Duration.ofMillis(value.asLong()));
        case "run_at" -> job.runAt(OffsetDateTime.parse(value.asString()).toInstant());
        case "timeout_ms" -> job.timeout(Duration.ofMillis(value.asLong()));
        case "max_attempts" -> job.maxAttempts(value.asInt());
        case "backoff_ms" -> job.backoff(Duration.ofMillis(value.asLong()));
        case "at_most_once" -> value.asBoolean() ? job.atMostOnce() : job;
        case "concurrency_key" -> job.concurrencyKey(value.asString());
        case "concurrency_limit" -> job.concurrencyLimit(value.asInt());
        case "traceparent" -> job.traceparent(value.asString());
        default -> job;
      };
    }
    return job;
  }

  private static TransactionSpec transaction(JsonNode order) {
    var spec = new TransactionSpec().traceparent(order.path("traceparent").asString(null));
    for (JsonNode part : order.path("parts")) {
      spec = spec.part(part.get("shard").asString(), part.get("payload"));
    }
    for (JsonNode job : order.path("jobs")) {
      spec = spec.job(job(job));
    }
    spec = order.has("key") ? spec.key(order.get("key").asString()) : spec;
    return order.has("vote_timeout_ms") ? spec.voteTimeout(Duration.ofMillis(order.get("vote_timeout_ms").asLong())) : spec;
  }

  private static String work(String name, String queue) {
    try {
      var worker = new Worker(settings()).name(name).slots(16).handle(queue, Agent::handle);
      millisIn("GRACE_MS").ifPresent(worker::grace);
      if (STAYS) {
        onSigterm(worker::shutdown);
      }
      worker.run();
      return "shutdown";
    } catch (GavelException e) {
      return e instanceof RefusedException ? "refused" : e.code();
    }
  }

  /** In place of the JVM's shutdown. By reflection, since the compiler's warning about this API cannot be turned off. */
  private static void onSigterm(Runnable action) {
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      signal.getMethod("handle", signal, handler).invoke(null, signal.getConstructor(String.class).newInstance("TERM"),
          Proxy.newProxyInstance(Agent.class.getClassLoader(), new Class<?>[] {handler}, (self, method, arguments) -> {
            action.run();
            return null;
          }));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object handle(Attempt attempt) {
    say(Map.of("started", attempt.key(), "attempt", attempt.number(), "token", attempt.token(), "epoch", attempt.epoch(),
        "traceparent", Objects.toString(attempt.traceparent(), "")));
    JsonNode order = attempt.payload().as(JsonNode.class);
    while (!Files.exists(Path.of(order.path("gate").asString("/")))) {
      LockSupport.parkNanos(10_000_000);
      if (Thread.interrupted() && !order.path("stubborn").asBoolean(false)) {
        say(Map.of("stopped", attempt.key()));
        return null;
      }
    }
    while (order.path("late").asBoolean(false) && !attempt.isStopRequested()) {
      LockSupport.parkNanos(10_000_000);
    }
    String text = order.path("text").asString("");
    return switch (order.path("do").asString("")) {
      case "fail" -> throw new IllegalStateException(text);
      case "give_up" -> throw new PermanentFailure(text);
      case "crash" -> throw new StackOverflowError(text);
      case "snooze" -> attempt.number() > 3 ? text : new Snooze(Duration.ofMillis(order.get("delay_ms").asLong()));
      case "finish" -> finish(order, text);
      case "complete" -> complete(attempt, order, text);
      case "exit" -> CompletableFuture.runAsync(() -> System.exit(1));
      default -> text;
    };
  }

  private static String complete(Attempt attempt, JsonNode order, String text) {
    try (var client = new Client(settings())) {
      client.runTransaction(tx -> {
        tx.complete(attempt, text);
        if (order.path("roll_back").asBoolean(false)) {
          throw new SQLException("rolled back");
        }
      });
    } catch (SQLException | GavelException e) {
      e.printStackTrace();
    }
    say(Map.of("tried", attempt.key()));
    return text;
  }

  /** A spec that can never work is refused as it is made, and so within the handler. */
  private static Finish finish(JsonNode order, String text) {
    try {
      return new Finish(transaction(order), text);
    } catch (RefusedException e) {
      throw new PermanentFailure("its Finish can never work", e);
    }
  }
}
