package example.gavel;

import java.io.OutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;

/**
 * Awaits every future in a result, whatever else in it fails, goes round in a circle or cannot be read.
 *
 * <p>It follows what the mapper would write, since an object's private fields lead to pools, sessions and other jobs'
 * futures. Jackson says what that is only while it writes, so the walk poses as a value.
 */
final class ResultWalk extends JacksonSerializable.Base {
  /** A getter may make a new object at each call, without end. */
  private static final int MOST_OBJECTS = 1_000_000;
  private static final int DEEPEST = 500;
  /** Where an application keeps a future that it does not want encoded: in a record, or a field that is not private. */
  private static final ClassValue<List<Field>> OPEN_FIELDS = new ClassValue<>() {
    @Override
    protected List<Field> computeValue(Class<?> type) {
      var fields = new ArrayList<>(type.getSuperclass() == null ? List.<Field>of() : get(type.getSuperclass()));
      Arrays.stream(type.getDeclaredFields()).filter(it -> !Modifier.isStatic(it.getModifiers()) && !it.isSynthetic())
          .filter(it -> !it.getType().isPrimitive() && (type.isRecord() || !Modifier.isPrivate(it.getModifiers())))
          .filter(Field::trySetAccessible).forEach(fields::add);
      return fields;
    }
  };

  private final Queue<Step> ahead = new ArrayDeque<>();
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Object> seenHidden = Collections.newSetFromMap(new IdentityHashMap<>());
  private int objects;
  private Throwable failure;

  /** In what is hidden from the mapper, only futures count, alone or in containers. */
  private record Step(Object value, int depth, boolean isHidden) {}

  private ResultWalk() {}

  /** Gives what fails the attempt, or null: a future's failure, or a sign of work that has not been done. */
  static Throwable failureIn(Object result, JsonMapper mapper) {
    var walk = new ResultWalk();
    walk.add(result, 0, false);
    if (!walk.ahead.isEmpty()) {
      mapper.writeValue(OutputStream.nullOutputStream(), walk);
    }
    return walk.failure;
  }

  @Override
  public void serialize(JsonGenerator generator, SerializationContext context) {
    for (Step step = ahead.poll(); step != null; step = ahead.poll()) {
      Object value = step.value();
      if (Results.isFuture(value.getClass()) || !step.isHidden() && Results.standsForWork(value)) {
        await(step);
      } else {
        Step found = step;
        read(() -> enter(found, context));
      }
    }
    generator.writeNull();
  }

  @Override
  public void serializeWithType(JsonGenerator generator, SerializationContext context, TypeSerializer types) {
    serialize(generator, context);
  }

  private void await(Step step) {
    try {
      add(Results.checked(Results.await(step.value())), step.depth(), step.isHidden());
    } catch (Exception | Error e) {
      // A snooze is free, so it must not hide a failure beside it.
      failure = failure == null || failure instanceof Snooze ? e : failure;
    }
  }

  private Void enter(Step step, SerializationContext context) {
    Object value = step.value();
    int depth = step.depth() + 1;
    Object[] members = membersOf(value);
    if (members != null) {
      Arrays.stream(members).forEach(member -> add(member, depth, step.isHidden()));
    } else if (!step.isHidden() && objects++ < MOST_OBJECTS) {
      OPEN_FIELDS.get(value.getClass()).forEach(field -> add(read(() -> field.get(value)), depth, true));
      context.findValueSerializer(value.getClass()).properties()
          .forEachRemaining(property -> add(read(() -> property.getMember().getValue(value)), depth, false));
    }
    return null;
  }

  /** Null unless it is a container. Hibernate's hold only rows, and to read them could load the whole database. */
  private static Object[] membersOf(Object value) {
    String type = value.getClass().getName();
    if (type.startsWith("org.hibernate.collection.") || type.contains("$HibernateProxy")) {
      return new Object[0];
    }
    return value instanceof Map<?, ?> map ? map.values().toArray()
        : value instanceof Collection<?> collection ? collection.toArray()
        : value instanceof Optional<?> optional ? optional.stream().toArray()
        : value instanceof AtomicReference<?> reference ? new Object[] {reference.get()}
        : value instanceof Map.Entry<?, ?> entry ? new Object[] {entry.getValue()}
        : value instanceof Object[] array ? array : null;
  }

  private void add(Object value, int depth, boolean isHidden) {
    boolean isScalar = value == null || value instanceof String || value instanceof Number || value instanceof Boolean;
    if (!isScalar && depth <= DEEPEST && (isHidden ? seenHidden : seen).add(value)) {
      ahead.add(new Step(value, depth, isHidden));
    }
  }

  /** What cannot be read says nothing of the handler's work. It will drop the result, as that is encoded. */
  private static Object read(Callable<Object> member) {
    try {
      return member.call();
    } catch (Exception | Error e) {
      return null;
    }
  }
}
