package example.gavel;

import gavel.v1.Exchange.Hello;
import gavel.v1.Exchange.Reply;
import gavel.v1.Exchange.Request;
import gavel.v1.Exchange.Unavailable;
import gavel.v1.Exchange.Welcome;
import gavel.v1.Types.Code;
import gavel.v1.Types.Problem;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a stream to some gateway that serves. While it has none, it dials the addresses in turn, and takes the first
 * that welcomes it. That is the plain core of the search in docs/reference/protocol, without what that adds for crowds.
 * Everything here runs on the loop.
 */
final class Link {
  private static final long PARTICIPANT_ID = 1;
  /** So much may be unanswered, in calls or KiB, so that a gateway does not take one burst for an overload. */
  private static final int WINDOW = 4096;
  private static final long PROVISIONAL_MS = 750;
  private static final long LONGEST_ATTEMPT_MS = 16_000;
  private static final long LONGEST_SILENCE_MS = 30_000;
  private static final long LONGEST_IDLE_WAIT_MS = 32_000;
  private static final long IDLE_TICK_MS = 1000;
  private static final Problem CLOSED = GavelException.problem(Code.CODE_INVALID, "the client has been closed");

  final Loop loop = new Loop();
  /** The latest. */
  volatile Welcome welcome;
  /** The highest that has welcomed it, or a link that it shares this with. */
  final AtomicLong leastLineage;

  private final Endpoints endpoints;
  private final Credentials credentials;
  private final long timeout;
  private final Hello.Builder hello;
  private final Set<Call> held = new LinkedHashSet<>();
  private final List<Stream> attempts = new ArrayList<>();
  /** Streams that have been left, and are read a little longer for their calls' answers. */
  private final List<Stream> left = new ArrayList<>();
  private Stream stream;
  private Participant participant;
  private Problem failure = GavelException.problem(Code.CODE_NO_QUORUM, "no gateway has answered");
  private long nextId = PARTICIPANT_ID + 1;
  private int weightInFlight;
  private int dials;
  private long nextDialAt;
  private long idleDialAt;
  private int idleWaits;
  /** That of the stream that was lost, since the other gateways are probably no better off. */
  private long slack;
  private long idleSpread = 2000;
  private long tookAt;
  private long authoritiesReadAt;
  private Future<?> timer;
  private long tickAt = Long.MAX_VALUE;
  private boolean isClosed;

  /** A worker's session. */
  interface Participant {
    void onWelcome(Welcome welcome);

    void onMessage(Reply reply);
  }

  Link(Settings settings) {
    this(settings, new AtomicLong());
  }

  Link(Settings settings, AtomicLong leastLineage) {
    this.leastLineage = leastLineage;
    endpoints = new Endpoints(settings);
    credentials = new Credentials(settings);
    timeout = Math.max(settings.keepaliveTimeout.toMillis(), 1);
    hello = Hello.newBuilder().setProtocolVersion(2).setCluster(settings.cluster).setIsNewcomer(true)
        .setZone(settings.fixedEndpoints ? "" : settings.zone);
  }

  /** Makes a link that has not been used keep to another's cluster, and know its addresses. */
  void follow(Welcome others) {
    if (welcome == null) {
      noteWelcome(others);
    }
  }

  void join(Participant joiner) {
    participant = joiner;
    tickWithin(0);
  }

  boolean hasParticipant() {
    return participant != null;
  }

  /** With no stream it is dropped, and the next Welcome makes up for that. */
  void tell(Request.Builder message) {
    if (stream != null) {
      stream.send(message.setId(PARTICIPANT_ID).build());
    }
  }

  void submit(Call call) {
    if (isClosed) {
      call.refuseConnection(CLOSED);
    } else if (isServing() && (call.weight == 0 || held.isEmpty() && weightInFlight < WINDOW)) {
      send(call);
    } else {
      held.add(call);
    }
    tickWithin(stream == null ? 0 : tickInterval());
  }

  /** Stops waiting for a call's answer, and says how its try has ended. */
  Problem withdraw(Call call) {
    if (held.remove(call)) {
      return isServing() ? GavelException.problem(Code.CODE_OVERLOADED, "its turn to be sent never came") : trouble();
    }
    call.sentOn.inFlight.remove(call.id);
    release(call);
    return GavelException.problem(Code.CODE_OUTCOME_UNKNOWN, "there was no answer in time; try again with the same key");
  }

  /** Why no gateway serves, or null if one does. */
  Problem trouble() {
    return stream == null ? failure : stream.unavailable;
  }

  void close() {
    isClosed = true;
    participant = null;
    Loop.cancel(timer);
    streams().forEach(each -> drop(each, CLOSED));
    refuseHeld(CLOSED);
  }

  void take(Stream from, Reply reply) {
    if (reply.getId() == 0) {
      takeNotice(from, reply);
    } else if (reply.getId() != PARTICIPANT_ID) {
      Call call = from.inFlight.remove(reply.getId());
      if (call != null) {
        release(call);
        call.take(reply);
      }
    } else if (from == stream && participant != null) {
      participant.onMessage(reply);
    }
  }

  /** Closes a stream, for that reason. Its calls are then in doubt. */
  void drop(Stream dropped, Problem why) {
    boolean wasAttempt = attempts.remove(dropped);
    boolean wasLeft = left.remove(dropped);
    dropped.close();
    if (dropped == stream) {
      stream = null;
      slack = participant == null ? dropped.slack() : 0;
      nextDialAt = Math.max(nextDialAt, Loop.now() + Loop.jitter(slack, 0, 1));
      idleSpread = Math.max(100 * dropped.pingAfter(), 2000);
    } else if (!wasAttempt && !wasLeft) {
      return;
    }
    List<Call> lost = List.copyOf(dropped.inFlight.values());
    dropped.inFlight.clear();
    lost.forEach(this::release);
    lost.forEach(call -> call.lose(why));
    if (!wasLeft && !isClosed) {
      if (wasAttempt && !dropped.hasAnswered()) {
        endpoints.noteUnreachable(dropped.address);
      }
      noteFailure(dropped.address, why);
      if (wasAttempt && dials % endpoints.size() != 0) {
        nextDialAt = 0;
      }
      tickWithin(0);
    }
  }

  private boolean isServing() {
    return stream != null && stream.unavailable == null;
  }

  private boolean isWaiting() {
    return participant != null || !held.isEmpty() || stream != null && !stream.inFlight.isEmpty();
  }

  private void send(Call call) {
    long id = nextId++;
    weightInFlight += call.weight;
    stream.inFlight.put(id, call);
    stream.send(call.requestOn(stream, id, welcome.getLineage()));
  }

  private void release(Call call) {
    weightInFlight -= call.weight;
    while (isServing() && !held.isEmpty() && weightInFlight < WINDOW) {
      Call next = held.iterator().next();
      held.remove(next);
      send(next);
    }
  }

  private void takeNotice(Stream from, Reply reply) {
    if (reply.hasProblem()) {
      drop(from, reply.getProblem());
    } else if (reply.hasWelcome() && reply.getWelcome().getLineage() < leastLineage.get()) {
      // A gateway of 0.4.0 does not check, and a Hello may have left before the restored cluster's Welcome came.
      drop(from, GavelException.problem(Code.CODE_NO_QUORUM,
          from.address + " serves replicas from before the restore that this program has seen; stop them"));
    } else if (attempts.contains(from) && !moveTo(from, reply) || from != stream) {
      return;
    } else if (reply.hasWelcome()) {
      takeWelcome(reply.getWelcome());
    } else if (reply.hasUnavailable()) {
      takeUnavailable(reply.getUnavailable());
    } else if (reply.hasGoAway()) {
      stream.isToldToGo = true;
      stream.leaveAt = 0;
      endpoints.tryFirst(reply.getGoAway().getTryFirst());
      tickWithin(0);
    } else if (reply.hasAddresses()) {
      endpoints.learn(reply.getAddresses().getAddressesList());
    }
  }

  /** Takes an attempt that has been greeted, if that is better than the stream. */
  private boolean moveTo(Stream greeted, Reply greeting) {
    Welcome offer = greeting.getWelcome();
    Problem problem = greeting.getUnavailable().getProblem();
    boolean isSilent = stream != null && stream.isSilent;
    // Every gateway is recovering as an outage ends, just when the backlog makes this one late.
    boolean isBetter = greeting.hasWelcome()
        ? stream == null || isSilent || isSearching() && !offer.getGateway().equals(stream.gateway)
        : greeting.hasUnavailable() && (stream == null || isSilent && problem.getCode() != Code.CODE_RECOVERING);
    // Its Hello may have left before the first Welcome came, and so named no cluster.
    boolean isStranger = greeting.hasWelcome() && welcome != null && (!offer.getCluster().equals(hello.getCluster())
        || offer.getIdentity() != 0 && hello.getIdentity() != 0 && offer.getIdentity() != hello.getIdentity());
    if (!isBetter || isStranger) {
      drop(greeted, GavelException.problem(Code.CODE_NO_QUORUM, greeted.address + " serves no better"));
      return false;
    }

    Stream old = stream;
    attempts.remove(greeted);
    stream = greeted;
    stream.setUnavailable(problem);
    attempts.stream().filter(it -> it.openedAt < greeted.openedAt).forEach(it -> endpoints.noteUnreachable(it.address));
    endpoints.forgetFailures();
    nextDialAt = dials % endpoints.size() == 0 ? nextDialAt : 0;
    tookAt = Loop.now();
    if (old != null) {
      Problem why = GavelException.problem(Code.CODE_NO_QUORUM, old.address + " did not answer");
      left.add(old);
      loop.after(isSilent ? 0 : 1000, () -> drop(old, why));
    }
    return true;
  }

  private void takeWelcome(Welcome latest) {
    noteWelcome(latest);
    endpoints.noteServing(stream.address);
    stream.gateway = latest.getGateway();
    slack = 0;
    stream.setUnavailable(null);
    stream.leaveAt = stream.isToldToGo ? 0 : Long.MAX_VALUE;
    endSearch();
    if (participant != null) {
      participant.onWelcome(latest);
    }
    List<Call> due = List.copyOf(held);
    held.clear();
    due.forEach(this::submit);
  }

  private void noteWelcome(Welcome latest) {
    welcome = latest;
    leastLineage.accumulateAndGet(latest.getLineage(), Math::max);
    hello.setCluster(latest.getCluster()).setIsNewcomer(false);
    if (hello.getIdentity() == 0) {
      hello.setIdentity(latest.getIdentity());
    }
    endpoints.learn(latest.getAddressesList());
  }

  private void takeUnavailable(Unavailable notice) {
    boolean isGreeting = stream.gateway == null;
    stream.setUnavailable(notice.getProblem());
    long wait = notice.getIsProvisional() ? PROVISIONAL_MS : participant == null ? Loop.jitter(spread(), 0, 1) : 0;
    stream.leaveAt = Math.min(stream.leaveAt, Loop.now() + (isGreeting ? 0 : wait));
    if (welcome == null && notice.getAddressesCount() > 0) {
      endpoints.learn(notice.getAddressesList());
    }
    tickWithin(0);
  }

  private void noteFailure(String address, Problem why) {
    endpoints.noteFailure(address, why);
    Problem refusal = stream == null ? endpoints.refusal() : null;
    // One address's refusal does not speak for the cluster.
    failure = refusal != null ? refusal : GavelException.problem(Code.CODE_NO_QUORUM, why.getDetail());
    if (refusal != null) {
      // The next call asks afresh, since a token may be replaced.
      endpoints.forgetFailures();
      refuseHeld(refusal);
      if (participant != null && refusal.getCode() != Code.CODE_OVERLOADED) {
        participant.onMessage(Reply.newBuilder().setProblem(refusal).build());
      }
    }
  }

  private void refuseHeld(Problem refusal) {
    List<Call> refused = List.copyOf(held);
    held.clear();
    refused.forEach(call -> call.refuseConnection(refusal));
  }

  private List<Stream> streams() {
    var all = new ArrayList<>(attempts);
    all.addAll(left);
    if (stream != null) {
      all.add(stream);
    }
    return all;
  }

  private long tickInterval() {
    return Math.min(Math.max(timeout / 10, 5), 25);
  }

  private void tickWithin(long millis) {
    if (!isClosed && Loop.now() + millis < tickAt) {
      Loop.cancel(timer);
      tickAt = Loop.now() + millis;
      timer = loop.after(millis, this::tick);
    }
  }

  /** Each step of a failover would otherwise wait for the next of the regular ticks. */
  private void tickAlsoAt(long moment) {
    long wait = moment - Loop.now();
    if (wait > 0) {
      tickWithin(wait);
    }
  }

  private void tick() {
    long now = Loop.now();
    long late = Math.max(now - tickAt, 0);
    tickAt = Long.MAX_VALUE;
    // First, so that nothing below can end the ticks.
    tickWithin(isWaiting() || stream != null && stream.silence() >= 0 ? tickInterval() : IDLE_TICK_MS);
    if (credentials.usesTls() && now - authoritiesReadAt >= 1000) {
      authoritiesReadAt = now;
      var trusted = credentials.authorities();
      streams().stream().filter(each -> !trusted.containsAll(each.authorities)).forEach(each ->
          drop(each, GavelException.problem(Code.CODE_NO_QUORUM, "a CA of " + each.address + " has been retired")));
    }
    if (stream != null) {
      stream.tick(isWaiting(), timeout, late);
      tickAlsoAt(stream.dueAt(timeout));
      // A frame that is slow to arrive may be why it seems silent.
      hello.setWantsPieces(hello.getWantsPieces() || stream.isSilent);
      // A worker with no call keeps its stream for longer, since its heartbeats may still be getting through.
      boolean isKept = participant != null && stream.inFlight.isEmpty() && stream.silence() < LONGEST_SILENCE_MS;
      if (stream.isLongSilent(timeout) && !isKept) {
        drop(stream, GavelException.problem(Code.CODE_NO_QUORUM, stream.address + " has fallen silent"));
      }
    }
    if (isSearching()) {
      search(now);
      tickAlsoAt(nextDialAt);
    } else {
      endSearch();
    }
  }

  /** How long the gateway would have its streams take over an attempt at another. */
  private long spread() {
    boolean isAsked = stream != null && stream.unavailable != null;
    return Math.min(Math.max(isAsked ? Integer.toUnsignedLong(stream.unavailable.getRetryAfterMs()) : 0, 50), 2000);
  }

  private boolean isSearching() {
    return stream == null || stream.isSilent || Loop.now() >= stream.leaveAt;
  }

  private void endSearch() {
    attempts.forEach(Stream::close);
    attempts.clear();
    idleDialAt = 0;
    idleWaits = 0;
    // Gateways that welcome a stream and then end it must not be dialled without a pause.
    if (Loop.now() - tookAt >= 1000) {
      dials = 0;
      nextDialAt = 0;
    }
  }

  private void search(long now) {
    List.copyOf(attempts).stream().filter(it -> now - it.openedAt >= Math.max(LONGEST_ATTEMPT_MS, timeout)).forEach(it ->
        drop(it, GavelException.problem(Code.CODE_NO_QUORUM, it.address + " did not answer")));
    // Those who are waiting go first.
    boolean isUrgent = isWaiting() || stream != null && stream.isToldToGo;
    if (!isUrgent && (idleDialAt == 0 || now >= idleDialAt)) {
      isUrgent = idleDialAt != 0;
      long limit = idleSpread << Math.min(idleWaits++ / endpoints.size(), 4);
      idleDialAt = now + Loop.jitter(Math.min(limit, LONGEST_IDLE_WAIT_MS), 0, 1);
    }
    String address = isClosed || !isUrgent || now < nextDialAt ? null : endpoints.next(it -> isWorthDialling(it, now));
    if (address == null) {
      return;
    }

    var attempt = new Stream(this, address);
    attempts.add(attempt);
    boolean allowsDrill = welcome == null && endpoints.allLeadToADrill();
    attempt.open(credentials, hello.setAllowsDrill(allowsDrill).setLineage(leastLineage.get()).build());

    int size = endpoints.size();
    long headStart = 4 * timeout / Math.max(size, 10) + slack;
    long betweenRounds = Math.min((spread() << Math.min(dials / size, 4)) * size, 1500);
    nextDialAt = Loop.now() + (++dials % size == 0 ? Loop.jitter(betweenRounds, 0.75, 1) : headStart);
  }

  private boolean isWorthDialling(String address, long now) {
    // The stream's own address may be a balancer's, or its machine may have been restarted with no word.
    if (stream != null && address.equals(stream.address) && endpoints.isOneGateway(address) && !stream.isLongSilent(timeout)) {
      return false;
    }
    return attempts.stream().noneMatch(it -> it.address.equals(address) && now - it.openedAt < Math.max(2000, timeout));
  }
}
