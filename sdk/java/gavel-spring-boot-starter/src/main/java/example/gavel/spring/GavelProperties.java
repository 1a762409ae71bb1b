package example.gavel.spring;

import example.gavel.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/** The properties under {@code gavel}. Each that is absent keeps the default of {@link Settings}, or of the worker. */
@ConfigurationProperties("gavel")
public record GavelProperties(List<String> endpoints, Boolean fixedEndpoints, String cluster, String zone,
    String caFile, String tokenFile, String token, Duration keepaliveTimeout, Duration deadline,
    @DefaultValue Worker worker) {

  /** The default grace ends within Spring's 30 s for a shutdown, so that jobs are handed back, and not lost. */
  public record Worker(@DefaultValue("true") boolean enabled, String name, Integer slots,
      @DefaultValue("20s") Duration grace) {}

  Settings settings() {
    var settings = new Settings();
    Optional.ofNullable(endpoints).filter(it -> !it.isEmpty()).ifPresent(settings::endpoints);
    Optional.ofNullable(fixedEndpoints).ifPresent(settings::fixedEndpoints);
    text(cluster).ifPresent(settings::cluster);
    text(zone).ifPresent(settings::zone);
    text(caFile).map(Path::of).ifPresent(settings::caFile);
    text(token).ifPresent(settings::token);
    text(tokenFile).map(Path::of).ifPresent(settings::tokenFile);
    Optional.ofNullable(keepaliveTimeout).ifPresent(settings::keepaliveTimeout);
    Optional.ofNullable(deadline).ifPresent(settings::deadline);
    return settings;
  }

  private static Optional<String> text(String value) {
    return Optional.ofNullable(value).filter(it -> !it.isEmpty());
  }

  /** Without the token. */
  @Override
  public String toString() {
    return "GavelProperties[endpoints=" + endpoints + ", worker=" + worker + "]";
  }
}
