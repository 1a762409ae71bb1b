package example.gavel.conformance;

import example.gavel.Attempt;
import example.gavel.Client;
import example.gavel.Job;
import example.gavel.JobSpec;
import example.gavel.Settings;
import example.gavel.Worker;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import tools.jackson.databind.JsonNode;

/** Loads most of the classes that an agent needs, for the JVM to archive. That more than halves the cost of each start. */
public final class Preload {
  /** What only a real cluster or database would have it load. A cold teller otherwise does that while its branches are prepared. */
  private static final String WHOLE_JARS = ".*/(gavel-sdk|grpc-api|grpc-core|postgresql|mysql-connector)-[^/]*";
  private static final String CLASSES = "(?!META-INF|.*/(x|xdevapi|osgi)/)[^-]*\\.class";

  private Preload() {}

  /** Takes no arguments. */
  public static void main(String[] arguments) throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      listener.setSoTimeout(60_000);
      var settings = new Settings().endpoints(List.of("127.0.0.1:" + listener.getLocalPort())).mapper(Agent.JSON);
      JobSpec job = JobSpec.of("queue", Map.of("text", 1));
      new Worker(settings).handle("queue", attempt -> attempt.payload().as(JsonNode.class)).rehearse(Attempt.forTest(job));
      new Client(settings).enqueueAsync(job, Job.Wait.SAVED);
      try (Socket connection = listener.accept()) {
        connection.getInputStream().read();
      }
    }
    for (String jar : System.getProperty("java.class.path").split(File.pathSeparator)) {
      if (jar.matches(WHOLE_JARS)) {
        loadAll(jar);
      }
    }
  }

  private static void loadAll(String path) throws IOException {
    try (var jar = new JarFile(path)) {
      for (String file : jar.stream().map(JarEntry::getName).filter(it -> it.matches(CLASSES)).toList()) {
        try {
          Class.forName(file.replace(".class", "").replace('/', '.'), false, Preload.class.getClassLoader());
        } catch (ClassNotFoundException | LinkageError needsAnOptionalLibrary) {
          continue;
        }
      }
    }
  }
}
