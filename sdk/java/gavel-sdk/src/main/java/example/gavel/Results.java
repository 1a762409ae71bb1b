package example.gavel;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.BaseStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;

/** Waits for what a handler has returned, and then encodes it. Only the first step can fail an attempt. */
final class Results {
  private static final int LARGEST = 64 << 10;
  /** Values that stand for work which has not been done, and which a worker cannot wait for. */
  private static final List<Class<?>> UNDONE = List.of(Runnable.class, Callable.class, Process.class,
      BaseStream.class, Iterator.class, Flow.Publisher.class, Finish.class, TransactionSpec.class, JobSpec.class);
  /** The like, of libraries that may not be there. */
  private static final Pattern UNDONE_BY_NAME = Pattern.compile(String.join("|",
      "org.reactivestreams.Publisher", "io.reactivex.*(Observable|Single|Maybe|Completable)Source", "io.smallrye.mutiny.Uni",
      "io.vertx.core.Future", "kotlin.Function", "kotlinx.coroutines.(Job|flow.Flow)", "jakarta.persistence.Query",
      "org.jooq.(Query|Batch)", "com.querydsl.core.(Fetchable|dml.DMLClause)",
      "org.jdbi.v3.core.(statement.SqlStatement|result.ResultIterable)", "java.sql.Statement",
      "java.net.http.HttpRequest(.Builder)?", "org.springframework.*(Rest|Web|Jdbc)Client.\\w+Spec"));
  private static final ClassValue<Boolean> IS_SPECIAL = new ClassValue<>() {
    @Override
    protected Boolean computeValue(Class<?> type) {
      // A page of rows is a supplier too.
      boolean isSupplier = Supplier.class.isAssignableFrom(type) && !Iterable.class.isAssignableFrom(type);
      boolean isUndone = isSupplier || UNDONE.stream().anyMatch(it -> it.isAssignableFrom(type)) || isUndoneByName(type);
      return isFuture(type) || Throwable.class.isAssignableFrom(type) || isLambda(type)
          || isUndone && !Enum.class.isAssignableFrom(type);
    }
  };

  private final Encoder encoder;

  /** Carries a failure that was found within a result out through Jackson. */
  private static final class Found extends Error {
    Found(Throwable failure) {
      super(failure);
    }
  }

  Results(JsonMapper given) {
    var module = new SimpleModule("gavel-results").setSerializerModifier(new ValueSerializerModifier() {
      @Override
      public ValueSerializer<?> modifySerializer(
          SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
        return IS_SPECIAL.get(bean.getBeanClass()) ? new Awaiting() : usual;
      }
    });
    encoder = new Encoder(given, module);
  }

  /** The value that is left once nothing more can be waited for. An interrupt does not end the work, nor this wait. */
  static Object await(Object returned) throws Exception {
    Object value = returned;
    while (value instanceof Future || value instanceof CompletionStage) {
      value = value instanceof CompletionStage<?> stage ? get(follow(stage)) : get((Future<?>) value);
    }
    // Returning a Snooze or an exception is a slip for throwing it.
    if (value instanceof Throwable thrown) {
      throw rethrown(thrown);
    }
    return value;
  }

  /** Throws whatever fails the attempt. */
  ByteString awaitAndEncode(Object returned) throws Exception {
    // Here too, since the application's mapper may know how to encode what has not been done.
    Object result = checked(await(returned));
    Throwable failure = ResultWalk.failureIn(result, encoder.strict);
    if (failure != null) {
      throw rethrown(failure);
    }
    // The work has been done, so a result that cannot be sent does not fail the job.
    try {
      ByteString bytes = encoder.encode(result);
      return bytes.size() <= LARGEST ? bytes : dropped("it has " + bytes.size() + " bytes, and the limit is " + LARGEST);
    } catch (Found found) {
      throw rethrown(found.getCause());
    } catch (RuntimeException | Error e) {
      return dropped(e instanceof RefusedException ? e.getCause().toString() : e.toString());
    }
  }

  static boolean isFuture(Class<?> type) {
    return Future.class.isAssignableFrom(type) || CompletionStage.class.isAssignableFrom(type);
  }

  /** A future, a failure, or work that has not been done. */
  static boolean standsForWork(Object value) {
    boolean hasEnded = value instanceof Process process && !process.isAlive()
        || value instanceof Thread thread && thread.getState() == Thread.State.TERMINATED;
    return value != null && !hasEnded && IS_SPECIAL.get(value.getClass());
  }

  private static Exception rethrown(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof Exception exception ? exception : new ExecutionException(thrown);
  }

  static Object checked(Object value) {
    if (standsForWork(value)) {
      throw new PermanentFailure("the handler's result holds a " + value.getClass().getName()
          + ", which stands for work that has not been done; do it, or return a future");
    }
    return value;
  }

  static boolean isLambda(Class<?> type) {
    return type.isHidden() && type.isSynthetic();
  }

  private static boolean isUndoneByName(Class<?> type) {
    return type != null && (UNDONE_BY_NAME.matcher(type.getName()).matches() || isUndoneByName(type.getSuperclass())
        || Arrays.stream(type.getInterfaces()).anyMatch(Results::isUndoneByName));
  }

  /** Not every stage has a {@code toCompletableFuture}. */
  private static Future<?> follow(CompletionStage<?> stage) {
    var future = new CompletableFuture<Object>();
    stage.whenComplete((value, thrown) -> future.complete(thrown == null ? value : thrown));
    return future;
  }

  private static Object get(Future<?> future) {
    while (true) {
      try {
        return future.get();
      } catch (ExecutionException e) {
        return e.getCause() == null ? e : e.getCause();
      } catch (InterruptedException e) {
        continue;
      }
    }
  }

  private static ByteString dropped(String why) {
    return ByteString.copyFromUtf8("gavel: result dropped: " + Endings.clip(why));
  }

  /** Writes a future's value. It also meets what only a serializer of the application's leads to, which no walk can find. */
  private static final class Awaiting extends ValueSerializer<Object> {
    @Override
    public void serialize(Object special, JsonGenerator generator, SerializationContext context) {
      Object value;
      try {
        value = checked(await(special));
      } catch (Exception e) {
        throw new Found(e);
      }
      if (value == special) {
        context.reportMappingProblem("JSON has no %s", value.getClass().getName());
      }
      context.writeValue(generator, value);
    }

    @Override
    public void serializeWithType(Object special, JsonGenerator generator, SerializationContext context, TypeSerializer types) {
      serialize(special, generator, context);
    }
  }
}
