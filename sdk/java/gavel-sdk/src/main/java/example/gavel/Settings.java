package example.gavel;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import tools.jackson.databind.json.JsonMapper;

/** How to reach a cluster. A client or a worker copies these as it is made. */
public final class Settings {
  List<String> endpoints;
  boolean fixedEndpoints = "true".equals(System.getenv("GAVEL_FIXED_ENDPOINTS"));
  String cluster = variable("GAVEL_CLUSTER", "");
  String zone = variable("GAVEL_ZONE", "");
  Path caFile = path("GAVEL_CA_FILE");
  Path tokenFile = path("GAVEL_TOKEN_FILE");
  String token = variable("GAVEL_TOKEN", "");
  Duration keepaliveTimeout = Duration.ofMillis(250);
  /** Longer than the default vote timeout, so that a transaction is seen through. */
  Duration deadline = Duration.ofSeconds(40);
  JsonMapper mapper = JsonMapper.shared();

  /** Starts from the {@code GAVEL_} environment variables, and otherwise from the addresses of {@code gavel dev}. */
  public Settings() {
    String dev = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405";
    endpoints = Arrays.asList(variable("GAVEL_ENDPOINTS", dev).split(","));
  }

  /** The {@code host:port} of some gateways or replicas. The rest are learned. */
  public Settings endpoints(List<String> value) {
    endpoints = List.copyOf(value);
    return this;
  }

  /** Whether to learn no other addresses. */
  public Settings fixedEndpoints(boolean value) {
    fixedEndpoints = value;
    return this;
  }

  /** The id of the only cluster to talk to. By default, that of the first to answer. */
  public Settings cluster(String value) {
    cluster = Objects.requireNonNull(value);
    return this;
  }

  /** Where this process is. */
  public Settings zone(String value) {
    zone = Objects.requireNonNull(value);
    return this;
  }

  /** The cluster's CAs, which turn TLS on. The file is read again every second. */
  public Settings caFile(Path value) {
    caFile = value;
    return this;
  }

  /** A file with a token, which is read again for each connection. */
  public Settings tokenFile(Path value) {
    tokenFile = value;
    return this;
  }

  /** A token, in place of any file. */
  public Settings token(String value) {
    token = Objects.requireNonNull(value);
    tokenFile = null;
    return this;
  }

  /** How long a gateway may be silent before another is looked for. */
  public Settings keepaliveTimeout(Duration value) {
    if (Wire.millis("keepaliveTimeout", value) == 0) {
      throw RefusedException.invalid("keepaliveTimeout must be above 0");
    }
    keepaliveTimeout = value;
    return this;
  }

  /** How long a client's call keeps trying and waiting. */
  public Settings deadline(Duration value) {
    Wire.millis("deadline", value);
    deadline = value;
    return this;
  }

  /** What turns payloads and results into JSON, and back. */
  public Settings mapper(JsonMapper value) {
    mapper = Objects.requireNonNull(value);
    return this;
  }

  private static String variable(String name, String otherwise) {
    String value = System.getenv(name);
    return value == null || value.isEmpty() ? otherwise : value;
  }

  private static Path path(String name) {
    String value = variable(name, null);
    return value == null ? null : Path.of(value);
  }
}
