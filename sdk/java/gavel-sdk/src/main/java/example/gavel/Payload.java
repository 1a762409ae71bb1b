package example.gavel;

import com.google.protobuf.ByteString;
import java.lang.reflect.Type;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;

/** A job's payload or result, as it arrived. Within another value it is written as its JSON. */
@JsonSerialize(using = Payload.AsJson.class)
public final class Payload {
  final ByteString content;
  private final JsonMapper mapper;

  Payload(ByteString content, JsonMapper mapper) {
    this.content = content;
    this.mapper = mapper;
  }

  /** Reads it as JSON. One that is empty reads as JSON's null. */
  public <T> T as(Class<T> type) {
    return read(type);
  }

  /** Reads it as JSON of a generic type. */
  public <T> T as(TypeReference<T> type) {
    return read(type.getType());
  }

  /** Reads it as JSON of a type that is known only at run time. */
  public <T> T read(Type type) {
    ByteString json = content.isEmpty() ? ByteString.copyFromUtf8("null") : content;
    return mapper.readValue(json.newInput(), mapper.constructType(type));
  }

  /** A copy of its bytes. */
  public byte[] bytes() {
    return content.toByteArray();
  }

  /** Its bytes as UTF-8. */
  @Override
  public String toString() {
    return content.toStringUtf8();
  }

  static final class AsJson extends ValueSerializer<Payload> {
    @Override
    public void serialize(Payload payload, JsonGenerator generator, SerializationContext context) {
      String text = payload.content.isEmpty() ? "null" : payload.toString();
      if (!payload.content.isValidUtf8() || !isJson(text)) {
        context.reportMappingProblem("a Payload that is not JSON cannot be within JSON; give its bytes()");
      }
      generator.writeRawValue(text);
    }

    @Override
    public void serializeWithType(Payload payload, JsonGenerator generator, SerializationContext context, TypeSerializer types) {
      serialize(payload, generator, context);
    }

    private static boolean isJson(String text) {
      try {
        return !JsonMapper.shared().readTree(text).isMissingNode();
      } catch (JacksonException e) {
        return false;
      }
    }
  }
}
