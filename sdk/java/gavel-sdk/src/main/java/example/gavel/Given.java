package example.gavel;

import com.google.protobuf.ByteString;
import java.util.Objects;

/**
 * A payload as it was when it was put in a spec, so that a loop may change one object and give it again.
 *
 * <p>A spec is made apart from the client that sends it. So it is encoded at once with the mapper of the latest client
 * or worker, which is nearly always the only one.
 */
final class Given {
  private final Object value;
  private final Encoder guessed = Encoder.latest();
  /** Null if that mapper could not encode it. */
  private final ByteString encoded;

  Given(Object value) {
    this.value = value;
    encoded = tryToEncode();
  }

  ByteString encode(Encoder encoder) {
    boolean needsNoMapper = value instanceof byte[] || value instanceof Payload;
    if (encoded != null && (encoder.given == guessed.given || needsNoMapper)) {
      return encoded;
    } else if (encoded != null && !encoded.equals(tryToEncode())) {
      throw RefusedException.invalid("a payload has changed since it was put in its spec; give each spec a value of its own");
    }
    return encoder.encode(value);
  }

  private ByteString tryToEncode() {
    try {
      return guessed.encode(value);
    } catch (RefusedException e) {
      return null;
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Given it && Objects.deepEquals(value, it.value);
  }

  @Override
  public int hashCode() {
    return 0;
  }

  @Override
  public String toString() {
    return String.valueOf(value);
  }
}
