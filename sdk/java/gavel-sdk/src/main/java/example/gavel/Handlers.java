package example.gavel;

import com.google.protobuf.ByteString;
import gavel.v1.Types;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import tools.jackson.databind.json.JsonMapper;

/** Runs an attempt's handler within the hooks, on the calling thread. */
final class Handlers {
  final JsonMapper mapper;
  private final Map<String, Handler> byQueue;
  private final List<Hook> hooks;
  private final Encoder encoder;
  private final Results results;

  /** What a handler has returned, and what that comes to. {@code finish} is null unless it was a {@link Finish}. */
  record Return(Object value, ByteString result, Types.TransactionSpec finish) {}

  Handlers(Map<String, Handler> byQueue, List<Hook> hooks, JsonMapper mapper) {
    this.byQueue = Map.copyOf(byQueue);
    this.hooks = List.copyOf(hooks);
    this.mapper = mapper;
    encoder = Encoder.adopt(mapper);
    results = new Results(mapper);
  }

  /** Throws whatever fails or snoozes the attempt. */
  Return run(Attempt attempt) throws Exception {
    return runWithin(0, attempt);
  }

  private Return runWithin(int depth, Attempt attempt) throws Exception {
    if (depth == hooks.size()) {
      return runHandler(attempt);
    }
    var isSpent = new AtomicBoolean();
    var inner = new CompletableFuture<Object>();
    boolean wasCalled;
    Object outcome;
    try {
      hooks.get(depth).around(attempt, () -> {
        if (isSpent.getAndSet(true)) {
          throw new IllegalStateException("a hook may call next only once, and before it returns");
        }
        try {
          Return returned = runWithin(depth + 1, attempt);
          inner.complete(returned);
          return returned.value();
        } catch (Exception | Error e) {
          inner.complete(e);
          throw e;
        }
      });
    } finally {
      wasCalled = isSpent.getAndSet(true);
      // The hook may have called it on another thread.
      outcome = wasCalled ? inner.join() : null;
    }
    if (!wasCalled) {
      throw new IllegalStateException("a hook returned without calling next, so the handler did not run");
    }
    return (Return) Results.await(outcome);
  }

  private Return runHandler(Attempt attempt) throws Exception {
    Handler handler = byQueue.get(attempt.queue());
    if (handler == null) {
      throw new IllegalArgumentException("this worker has no handler for the queue \"" + attempt.queue() + "\"");
    }
    Object value = Results.await(handler.handle(attempt));
    if (!(value instanceof Finish finish)) {
      return new Return(value, results.awaitAndEncode(value), null);
    }

    ByteString result = results.awaitAndEncode(finish.result());
    try {
      var spec = finish.transaction().encode(encoder);
      if (!spec.getKey().isEmpty()) {
        throw RefusedException.invalid("it takes no key, since an attempt that came too late would spend that");
      }
      return new Return(value, result, complete(spec, attempt, result).build());
    } catch (RefusedException e) {
      throw new PermanentFailure("the handler ran, but its Finish can never work", e);
    }
  }

  /** Makes a transaction complete an attempt, in that attempt's trace. */
  static Types.TransactionSpec.Builder complete(Types.TransactionSpec.Builder spec, Attempt attempt, ByteString result) {
    if (spec.getTraceparent().isEmpty() && attempt.traceparent() != null) {
      spec.setTraceparent(attempt.traceparent());
    }
    return spec.setCompletes(Types.Completion.newBuilder().setJobKey(attempt.key()).setToken(attempt.token()).setResult(result));
  }
}
