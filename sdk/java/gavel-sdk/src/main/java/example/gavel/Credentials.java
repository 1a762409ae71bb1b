package example.gavel;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;

/** The CAs and the token. A file that is missing or holds nothing of use may be half written, so the last stands. */
final class Credentials {
  private final Path caFile;
  private final Path tokenFile;
  private volatile List<X509Certificate> authorities = List.of();
  private volatile String token;

  /** Throws for whatever would make every connection fail. */
  Credentials(Settings settings) {
    caFile = settings.caFile;
    tokenFile = settings.tokenFile;
    try {
      token = tokenFile == null ? checked(settings.token) : readToken();
      if (caFile != null) {
        authorities = readAuthorities();
      }
    } catch (IOException | CertificateException e) {
      throw new RefusedException("invalid", "cannot read the credentials: " + e, null, e);
    }
    if (caFile == null && !token.isEmpty()) {
      throw RefusedException.invalid("a token is never sent without TLS; give caFile too");
    }
  }

  boolean usesTls() {
    return caFile != null;
  }

  String token() {
    try {
      token = tokenFile == null ? token : readToken();
      return token;
    } catch (IOException e) {
      return token;
    }
  }

  List<X509Certificate> authorities() {
    try {
      authorities = caFile == null ? authorities : readAuthorities();
      return authorities;
    } catch (IOException | CertificateException e) {
      return authorities;
    }
  }

  private String readToken() throws IOException {
    String text;
    try {
      text = checked(read(tokenFile));
    } catch (FileSystemException e) {
      // Without the path, which may be the token itself, given by mistake.
      throw new IOException("the token's file cannot be read: " + Objects.toString(e.getReason(), e.getClass().getSimpleName()));
    }
    if (text.isEmpty()) {
      throw new IOException("the token's file is empty");
    }
    return text;
  }

  private static String checked(String text) throws IOException {
    if (!text.strip().matches("[!-~]*")) {
      throw new IOException("a token must be one from `gavel token create`, in ASCII");
    }
    return text.strip();
  }

  private List<X509Certificate> readAuthorities() throws IOException, CertificateException {
    var text = new ByteArrayInputStream(read(caFile).getBytes(StandardCharsets.UTF_8));
    var found = CertificateFactory.getInstance("X.509").generateCertificates(text);
    if (found.isEmpty()) {
      throw new CertificateException(caFile + " holds no certificate in PEM");
    }
    return found.stream().map(X509Certificate.class::cast).toList();
  }

  private static String read(Path file) throws IOException {
    return Files.readString(file).replace("\uFEFF", "");
  }
}
