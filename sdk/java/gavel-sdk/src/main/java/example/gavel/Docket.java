package example.gavel;

import gavel.v1.Exchange.Assignments;
import gavel.v1.Exchange.Dispatch;
import gavel.v1.Exchange.SessionOpened;
import gavel.v1.Exchange.WorkerReport.Ending;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A session's dispatches, as in docs/reference/protocol/workers.md. It starts each at most once, and keeps each ending
 * until that is in the log. Everything here runs on the loop.
 */
final class Docket {
  private final Run.Crew crew;
  private final Consumer<Ending> report;
  private final Map<Long, Held> held = new LinkedHashMap<>();
  /** Numbers at or below the position, whose dispatches are still to come. */
  private final TreeSet<Long> announced = new TreeSet<>();
  private Long session;
  /** The highest number that is accounted for. */
  private long position;
  private long leaseMs;
  /** Set once the worker starts no more handlers. */
  private boolean isClosed;

  private static final class Held {
    Run run;
    Ending ending;
  }

  Docket(Run.Crew crew, Consumer<Ending> report) {
    this.crew = crew;
    this.report = report;
  }

  boolean isOf(long number) {
    return session != null && session == number;
  }

  boolean holdsAny() {
    return !held.isEmpty();
  }

  boolean awaitsAny() {
    return !announced.isEmpty();
  }

  /** Those whose handlers have not ended. */
  List<Run> runs() {
    return held.values().stream().map(it -> it.run).filter(it -> it != null && !it.isOver()).toList();
  }

  /** Starts no more handlers. A job that is still to come is given back too, or the session's end would count against it. */
  void close() {
    isClosed = true;
    List.copyOf(announced).forEach(this::stop);
  }

  long position() {
    return position;
  }

  /** The number through which no dispatch is needed again. */
  long received() {
    return announced.isEmpty() ? position : announced.first() - 1;
  }

  /** Catches up with what happened while there was no stream. */
  void open(SessionOpened grant) {
    session = grant.getSession();
    leaseMs = grant.getLeaseMs();
    Set<Long> standing = new HashSet<>(grant.getRunningList());
    List.copyOf(held.keySet()).stream().filter(it -> it <= grant.getPosition() && !standing.contains(it))
        .forEach(it -> forget(it, false));
    announced.retainAll(standing);
    standing.stream().filter(it -> it > position).forEach(announced::add);
    position = Math.max(position, grant.getPosition());

    held.values().stream().map(it -> it.ending).filter(Objects::nonNull).forEach(report);
    grant.getStopList().forEach(this::stop);
    if (isClosed) {
      close();
    }
  }

  /** Abandons every dispatch, and forgets the session. */
  void reset() {
    List.copyOf(held.keySet()).forEach(it -> forget(it, false));
    announced.clear();
    position = 0;
    session = null;
  }

  /** Takes a message of this session that has passed the fence. Returns whether the worker must claim again. */
  boolean assign(Assignments message) {
    long expected = position;
    for (Dispatch dispatch : message.getDispatchesList()) {
      if (dispatch.getNumber() > position && dispatch.getNumber() != ++expected) {
        return true;
      }
    }

    Set<Long> unwanted = new HashSet<>(message.getRevokedList());
    unwanted.addAll(message.getStopList());
    for (Dispatch dispatch : message.getDispatchesList()) {
      long number = dispatch.getNumber();
      if (number <= position && !announced.remove(number)) {
        continue;
      }
      position = Math.max(position, number);
      if (unwanted.contains(number)) {
        // The loops below deal with it as with any that has yet to come.
        announced.add(number);
      } else {
        start(dispatch, message.getEpoch());
      }
    }
    message.getSettledList().forEach(it -> forget(it, true));
    message.getRevokedList().forEach(it -> forget(it, false));
    message.getStopList().forEach(this::stop);
    return message.getStopList().stream().anyMatch(it -> it > position);
  }

  private void start(Dispatch dispatch, long epoch) {
    long number = dispatch.getNumber();
    Held entry = hold(number);
    if (isClosed) {
      end(number, entry, Endings.notStarted("the worker was stopping"));
    } else {
      entry.run = new Run(dispatch, epoch, leaseMs, crew, ending -> end(number, entry, ending));
      entry.run.start();
    }
  }

  private Held hold(long number) {
    var entry = new Held();
    held.put(number, entry);
    return entry;
  }

  /** Numbers begin again with each session, so a run that has outlived its own must not end another's. */
  private void end(long number, Held entry, Ending ending) {
    if (held.get(number) == entry) {
      entry.ending = ending.toBuilder().setDispatch(number).build();
      report.accept(entry.ending);
    }
  }

  private void stop(long number) {
    if (announced.remove(number)) {
      end(number, hold(number), Endings.notStarted("it was stopped before its handler was called"));
    } else if (held.containsKey(number) && held.get(number).run != null) {
      held.get(number).run.stop(Endings.STOPPED);
    }
  }

  private void forget(long number, boolean isSettled) {
    announced.remove(number);
    Held entry = held.remove(number);
    if (entry != null && entry.run != null) {
      entry.run.forget(isSettled);
    }
  }
}
