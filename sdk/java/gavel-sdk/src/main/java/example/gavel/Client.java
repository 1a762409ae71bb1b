package example.gavel;

import gavel.v1.Exchange.Reply;
import gavel.v1.Exchange.Welcome;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/**
 * Submits jobs and transactions. Share one among all threads: it connects with its first call.
 *
 * <p>A call is sent again under the same key, to whichever gateway serves, until it has an answer, its deadline passes
 * or its thread is interrupted. It fails with a {@link GavelException}.
 */
public final class Client implements AutoCloseable {
  private static final SecureRandom RANDOM = new SecureRandom();

  final Link link;
  final Encoder encoder;
  final Results results;
  private final JsonMapper mapper;
  private final Unanswered unanswered;
  private final long deadlineMs;

  /** For the cluster that the environment names. */
  public Client() {
    this(new Settings());
  }

  /** Throws a {@link RefusedException} for settings that can never work. */
  public Client(Settings settings) {
    link = new Link(settings);
    unanswered = new Unanswered();
    mapper = settings.mapper;
    encoder = Encoder.adopt(mapper);
    results = new Results(mapper);
    deadlineMs = Wire.millis("deadline", settings.deadline);
  }

  private Client(Client shared, Duration deadline) {
    link = shared.link;
    unanswered = shared.unanswered;
    mapper = shared.mapper;
    encoder = shared.encoder;
    results = shared.results;
    deadlineMs = Wire.millis("deadline", deadline);
  }

  /** Makes a key that carries its time (a UUIDv7), so that the cluster can safely forget it one day. */
  public static String newKey() {
    long high = System.currentTimeMillis() << 16 | 0x7000 | RANDOM.nextInt(1 << 12);
    return new UUID(high, RANDOM.nextLong() >>> 2 | Long.MIN_VALUE).toString();
  }

  /** The same client and connection, whose calls each have that long. */
  public Client withDeadline(Duration deadline) {
    return new Client(this, deadline);
  }

  /** Returns once the job is saved. */
  public Job enqueue(JobSpec job) {
    return enqueue(job, Job.Wait.SAVED);
  }

  /** Returns once the job has come so far. */
  public Job enqueue(JobSpec job, Job.Wait until) {
    return jobIn(call(Wire.submitJob(job.encode(encoder), until), deadline()).await(true));
  }

  /** Calls are first sent in the order in which they were made. Cancelling the future does not take one back. */
  public CompletableFuture<Job> enqueueAsync(JobSpec job, Job.Wait until) {
    return async(() -> Wire.submitJob(job.encode(encoder), until), this::jobIn);
  }

  /** Fails with {@code not_found} if nothing has been saved under the key. */
  public Job getJob(String key) {
    return getJob(key, Job.Wait.SAVED);
  }

  /** Reads a job once it has come so far. */
  public Job getJob(String key, Job.Wait until) {
    return jobIn(call(Wire.getJob(key, until), deadline()).await(true));
  }

  /** Cancels a job or, if a person has retried it, its last retry. Gives the final state, which may be another. */
  public Job cancelJob(String key) {
    long deadline = deadline();
    // It is read first, since a late copy of a cancellation would end a job that came after `not_found`.
    for (String next = key;;) {
      Job job = jobIn(call(Wire.getJob(next, Job.Wait.SAVED), deadline).await(true));
      if (job.state() == Job.State.WAITING || job.state() == Job.State.RUNNING) {
        job = jobIn(call(Wire.cancelJob(next), deadline).await(true));
      }
      if (job.retriedAs() == null) {
        return job;
      }
      next = job.retriedAs();
    }
  }

  /** Returns once the transaction is decided. */
  public Transaction transact(TransactionSpec spec) {
    return transact(spec, Transaction.Wait.DECIDED);
  }

  /** Returns once the transaction has come so far. */
  public Transaction transact(TransactionSpec spec, Transaction.Wait until) {
    return transactionIn(call(Wire.submitTransaction(spec.encode(encoder).build(), until), deadline()).await(true));
  }

  /** Cancelling the future does not take the call back. */
  public CompletableFuture<Transaction> transactAsync(TransactionSpec spec, Transaction.Wait until) {
    return async(() -> Wire.submitTransaction(spec.encode(encoder).build(), until), this::transactionIn);
  }

  /** Fails with {@code not_found} if nothing has been saved under the key. */
  public Transaction getTransaction(String key) {
    return getTransaction(key, Transaction.Wait.SAVED);
  }

  /** Reads a transaction once it has come so far. */
  public Transaction getTransaction(String key, Transaction.Wait until) {
    return transactionIn(call(Wire.getTransaction(key, until), deadline()).await(true));
  }

  /**
   * Does the work, and commits all or none of the SQL that it runs on the connections that it joins.
   *
   * <p>The work is not done for a key that has an outcome. It is done again after a serialization failure, a deadlock or
   * a lock timeout, or if the attempt was given up for lost. If it throws anything else, all is rolled back and the key
   * is still free. After an {@link OutcomeUnknownException}, call this again with the same key.
   */
  public Transaction runTransaction(String key, OpenTransaction.Work work) throws SQLException {
    return new TransactionRunner(this, Wire.text("a key", key)).run(work);
  }

  /** The same with no key, as for a transaction that completes a job. */
  public Transaction runTransaction(OpenTransaction.Work work) throws SQLException {
    return new TransactionRunner(this, "").run(work);
  }

  /** Begins one attempt, with no key, for a framework that commits and closes it. */
  public OpenTransaction begin() {
    return new OpenTransaction(this, "");
  }

  /** Closes the connection. Calls that are in flight have an unknown outcome. */
  @Override
  public void close() {
    link.loop.execute(link::close);
  }

  /** Any call brings the gateway's greeting, which names the cluster, even one that the token does not allow. */
  Welcome greeting() {
    try {
      if (link.welcome == null) {
        getTransaction(newKey());
      }
    } catch (GavelException e) {
      if (link.welcome == null) {
        throw e;
      }
    }
    return link.welcome;
  }

  long deadline() {
    return Loop.now() + deadlineMs;
  }

  Call call(Call.Subject subject, long deadline) {
    return new Call(link, unanswered, subject, deadline);
  }

  Transaction transactionIn(Reply reply) {
    return Transaction.of(reply.getTransaction(), mapper);
  }

  private Job jobIn(Reply reply) {
    return Job.of(reply.getJob(), mapper);
  }

  /** The future completes neither on the loop, which a callback must never hold up, nor in a pool that its waiters can fill. */
  private <T> CompletableFuture<T> async(Supplier<Call.Subject> subject, Function<Reply, T> read) {
    try {
      return call(subject.get(), deadline()).result.handleAsync((reply, error) -> {
        if (error != null) {
          throw (GavelException) error;
        }
        return read.apply(reply);
      }, Loop.OTHERS);
    } catch (GavelException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
