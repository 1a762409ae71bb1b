package example.gavel;

import com.google.protobuf.ByteString;
import java.lang.reflect.Type;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/** A job's payload or result, as it arrived. */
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
}
