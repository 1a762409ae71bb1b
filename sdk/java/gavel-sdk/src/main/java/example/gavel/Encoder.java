package example.gavel;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Set;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.ser.impl.UnknownSerializer;
import tools.jackson.databind.type.CollectionType;

/** Turns a payload or a result into bytes: the same for the same value, and never without its contents. */
final class Encoder {
  private static volatile Encoder latest;

  /** The application's own. */
  final JsonMapper given;
  final JsonMapper strict;

  /** The modules have the last word. */
  Encoder(JsonMapper given, JacksonModule... modules) {
    this.given = given;
    strict = given.rebuild().addModules(modules).addModule(new SimpleModule("gavel-values").setSerializerModifier(new Rules())).build();
  }

  /** For a client's or a worker's payloads. */
  static Encoder adopt(JsonMapper mapper) {
    Encoder last = latest;
    Encoder encoder = last != null && last.given == mapper ? last : new Encoder(mapper);
    latest = encoder;
    return encoder;
  }

  static Encoder latest() {
    Encoder last = latest;
    return last == null ? Usual.ENCODER : last;
  }

  /** Throws a {@link RefusedException} for what cannot be encoded. */
  ByteString encode(Object value) {
    if (value instanceof byte[] bytes) {
      return ByteString.copyFrom(bytes);
    } else if (value instanceof Payload payload) {
      return payload.content;
    }
    try {
      return UnsafeByteOperations.unsafeWrap(strict.writeValueAsBytes(value));
    } catch (RuntimeException | StackOverflowError e) {
      // Jackson wraps only what a member throws, and not what the value itself does.
      throw new RefusedException("invalid", "a payload cannot be encoded: " + e.getMessage(), null, e);
    }
  }

  /** It is made only if a spec comes before any client. */
  private static final class Usual {
    static final Encoder ENCODER = new Encoder(JsonMapper.shared());
  }

  private static final class Rules extends ValueSerializerModifier {
    @Override
    public ValueSerializer<?> modifySerializer(SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
      Class<?> type = bean.getBeanClass();
      boolean isEmpty = usual instanceof UnknownSerializer || usual instanceof BeanSerializerBase && !usual.properties().hasNext();
      if (Results.isFuture(type) || Results.isLambda(type)) {
        return new Refusing("stands for work, and is no value");
      } else if (isEmpty && hasState(type)) {
        return new Refusing("would be saved as {}; give it getters or public fields, or make it a record");
      }
      return usual;
    }

    @Override
    public ValueSerializer<?> modifyCollectionSerializer(
        SerializationConfig config, CollectionType type, BeanDescription.Supplier bean, ValueSerializer<?> usual) {
      return type.isTypeOrSubTypeOf(Set.class) ? new SortingSerializer(usual, type.getContentType()) : usual;
    }

    private static boolean hasState(Class<?> type) {
      return type != null && (hasState(type.getSuperclass()) || Arrays.stream(type.getDeclaredFields())
          .anyMatch(it -> !it.isSynthetic() && !Modifier.isStatic(it.getModifiers()) && !it.isAnnotationPresent(JsonIgnore.class)));
    }
  }

  /** It fails only when it meets a value, since Jackson also makes serializers for fields that turn out to be null. */
  private static final class Refusing extends ValueSerializer<Object> {
    private final String why;

    Refusing(String why) {
      this.why = why;
    }

    @Override
    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
      context.reportMappingProblem("a %s %s", value.getClass().getName(), why);
    }

    @Override
    public void serializeWithType(Object value, JsonGenerator generator, SerializationContext context, TypeSerializer types) {
      serialize(value, generator, context);
    }
  }
}
