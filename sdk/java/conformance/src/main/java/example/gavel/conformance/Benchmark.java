package example.gavel.conformance;

import example.gavel.Client;
import example.gavel.Job;
import example.gavel.JobSpec;
import example.gavel.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;

/** Times enqueueing and a worker, for sdk/benchmarks/interfaces.py. The first round only warms the JVM. */
public final class Benchmark {
  private static final int SLOTS = 64;

  private Benchmark() {}

  /** Takes the size of a payload, and how many lone calls and how many jobs to time. */
  public static void main(String[] arguments) throws InterruptedException {
    String payload = "x".repeat(Integer.parseInt(arguments[0]));
    try (var client = new Client()) {
      round(client, payload, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
      System.out.println(round(client, payload, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2])));
    }
  }

  private static String round(Client client, String payload, int loneCalls, int jobs) throws InterruptedException {
    String queue = Client.newKey();
    long cpuBefore = cpu();
    long began = System.nanoTime();
    List<CompletableFuture<Job>> calls =
        Stream.generate(() -> client.enqueueAsync(JobSpec.of(queue, payload), Job.Wait.SAVED)).limit(jobs).toList();
    calls.forEach(CompletableFuture::join);
    String enqueued = rate(jobs, began, cpuBefore);

    var left = new CountDownLatch(jobs);
    cpuBefore = cpu();
    began = System.nanoTime();
    try (var worker = new Worker().slots(SLOTS)) {
      worker.handle(queue, attempt -> {
        left.countDown();
        return attempt.payload().as(String.class).length();
      }).start();
      left.await();
    }
    String worked = rate(jobs, began, cpuBefore);
    if (client.getJob(calls.get(jobs - 1).join().key()).result().as(Integer.class) != payload.length()) {
      throw new IllegalStateException("a result is wrong");
    }

    var waits = new long[loneCalls];
    for (int i = 0; i < loneCalls; i++) {
      began = System.nanoTime();
      client.enqueue(JobSpec.of("lone", payload));
      waits[i] = System.nanoTime() - began;
    }
    Arrays.sort(waits);
    return String.format("lone p50 %.2f ms; enqueued %s; worked %s", waits[loneCalls / 2] / 1e6, enqueued, worked);
  }

  private static long cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static String rate(int jobs, long began, long cpuBefore) {
    return String.format("%.0f a second, with %.0f us of processor each", jobs * 1e9 / (System.nanoTime() - began),
        (cpu() - cpuBefore) / 1e3 / jobs);
  }
}
