package example.gavel;

import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.type.WritableTypeId;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.std.StdContainerSerializer;

/**
 * Writes a set that has no order of its own in the order of its members' JSON. The JVM draws the order of
 * {@code Set.of}, and of a hash set of enums, at each start, which would make a program's retry another request.
 */
final class SortingSerializer extends StdContainerSerializer<Object> {
  private static final JsonMapper CANONICAL = JsonMapper.builder().enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED).build();
  /** {@code Set.of}, the keys of {@code Map.of}, and hash tables. They are named, since many sets have an order and do not say so. */
  private static final Pattern UNORDERED = Pattern.compile(
      "java.util.(ImmutableCollections.Set.*|AbstractMap.1|(concurrent.Concurrent|Identity|Weak)?HashMap.KeySpliterator)");

  private final ValueSerializer<Object> usual;
  private final JavaType contentType;

  /** The cluster ignores the order of an object's members, and so does {@code key}. */
  private record Member(String json, String key) {
    /** By {@code digits}, 2 comes before 10. */
    static final Comparator<Member> ORDER =
        Comparator.comparingInt(Member::digits).thenComparing(Member::key).thenComparing(Member::json);

    Member(String json) {
      this(json, json.contains("{") ? CANONICAL.writeValueAsString(CANONICAL.readTree(json)) : json);
    }

    int digits() {
      return Character.isDigit(json.charAt(0)) ? json.length() : 0;
    }
  }

  @SuppressWarnings("unchecked")
  SortingSerializer(ValueSerializer<?> usual, JavaType contentType) {
    super(Set.class);
    this.usual = (ValueSerializer<Object>) usual;
    this.contentType = contentType;
  }

  @Override
  public void resolve(SerializationContext context) {
    usual.resolve(context);
  }

  @Override
  public ValueSerializer<?> createContextual(SerializationContext context, BeanProperty property) {
    return new SortingSerializer(usual.createContextual(context, property), contentType);
  }

  /** Jackson gives a property's own {@code JsonTypeInfo} only to a container's serializer, which is why this is one. */
  @Override
  protected StdContainerSerializer<?> _withValueTypeSerializer(TypeSerializer types) {
    return usual instanceof StdContainerSerializer<?> it ? new SortingSerializer(it.withValueTypeSerializer(types), contentType) : this;
  }

  @Override
  public JavaType getContentType() {
    return contentType;
  }

  @Override
  public ValueSerializer<?> getContentSerializer() {
    return usual instanceof StdContainerSerializer<?> it ? it.getContentSerializer() : null;
  }

  @Override
  public boolean hasSingleElement(Object value) {
    return ((Set<?>) value).size() == 1;
  }

  @Override
  public boolean isEmpty(SerializationContext context, Object value) {
    return usual.isEmpty(context, value);
  }

  @Override
  public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
    List<Member> members = sorted(value, context);
    if (members == null) {
      usual.serialize(value, generator, context);
      return;
    }
    generator.writeStartArray(value);
    members.forEach(member -> generator.writeRawValue(member.json()));
    generator.writeEndArray();
  }

  @Override
  public void serializeWithType(Object value, JsonGenerator generator, SerializationContext context, TypeSerializer types) {
    List<Member> members = sorted(value, context);
    if (members == null) {
      usual.serializeWithType(value, generator, context, types);
      return;
    }
    WritableTypeId id = types.writeTypePrefix(generator, context, types.typeId(value, JsonToken.START_ARRAY));
    members.forEach(member -> generator.writeRawValue(member.json()));
    types.writeTypeSuffix(generator, context, id);
  }

  /** Null if it is to be written as usual. */
  private List<Member> sorted(Object value, SerializationContext context) {
    // An object that has an id must be written before any reference to it.
    if (!lacksOrder(value)
        || ((Set<?>) value).stream().anyMatch(it -> it != null && context.findValueSerializer(it.getClass()).usesObjectId())) {
      return null;
    }
    var text = new StringWriter();
    try (JsonGenerator apart = context.createGenerator(text)) {
      usual.serialize(value, apart, context);
    }
    String json = text.toString();
    var members = new ArrayList<Member>();
    try (JsonParser parser = CANONICAL.createParser(json)) {
      if (parser.nextToken() != JsonToken.START_ARRAY) {
        return null;
      }
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        int from = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        members.add(new Member(json.substring(from, (int) parser.currentLocation().getCharOffset())));
      }
    }
    members.sort(Member.ORDER);
    return members;
  }

  private static boolean lacksOrder(Object value) {
    // A wrapper, such as an unmodifiable one, gives out the spliterator of the set within.
    return value instanceof Set<?> set && set.size() > 1 && (UNORDERED.matcher(set.getClass().getName()).matches()
        || UNORDERED.matcher(set.spliterator().getClass().getName()).matches());
  }
}
