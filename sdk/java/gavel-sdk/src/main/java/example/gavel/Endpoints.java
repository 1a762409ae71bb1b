package example.gavel;

import gavel.v1.Types.Code;
import gavel.v1.Types.Problem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** The addresses to try, in turn, and how each has last failed. No I/O. */
final class Endpoints {
  private final List<String> given;
  private final boolean isFixed;
  private final List<String> order;
  private final Map<String, Problem> failures = new HashMap<>();
  private final Set<String> unreachable = new HashSet<>();
  private List<String> listed = List.of();

  Endpoints(Settings settings) {
    given = settings.endpoints.stream().map(endpoint -> addressOf(endpoint.strip(), settings)).distinct().toList();
    if (given.isEmpty()) {
      throw RefusedException.invalid("endpoints must list an address");
    }
    isFixed = settings.fixedEndpoints;
    order = new ArrayList<>(given);
    Collections.shuffle(order);
  }

  private static String addressOf(String endpoint, Settings settings) {
    if (endpoint.startsWith("https://") && settings.caFile == null) {
      throw RefusedException.invalid(endpoint + " needs the cluster's caFile");
    }
    String address = endpoint.replaceAll("^https?://|/$", "");
    if (!address.matches("[^/@\\s]+:\\d{1,5}")) {
      throw RefusedException.invalid("the endpoint \"" + endpoint + "\" is not of the form host:port");
    }
    return address;
  }

  int size() {
    return order.size();
  }

  /** Whether it is one gateway's own, and no balancer's. */
  boolean isOneGateway(String address) {
    return Collections.frequency(listed, address) == 1;
  }

  void learn(List<String> addresses) {
    if (isFixed) {
      return;
    }
    listed = List.copyOf(addresses);
    order.removeIf(address -> !given.contains(address) && !listed.contains(address));
    failures.keySet().retainAll(order);
    unreachable.retainAll(order);
    for (String address : listed) {
      if (!order.contains(address)) {
        order.add(ThreadLocalRandom.current().nextInt(order.size() + 1), address);
      }
    }
  }

  void tryFirst(String address) {
    if (order.remove(address)) {
      order.add(0, address);
    }
  }

  /** Null if none is wanted. */
  String next(Predicate<String> isWanted) {
    String address = order.stream().filter(isWanted).findFirst().orElse(null);
    if (address != null) {
      order.remove(address);
      order.add(address);
    }
    return address;
  }

  void noteFailure(String address, Problem problem) {
    failures.put(address, problem);
  }

  void noteUnreachable(String address) {
    unreachable.add(address);
  }

  /** The next search leaves this one until late, and until last those that are not listed, or were out of reach. */
  void noteServing(String address) {
    unreachable.remove(address);
    next(address::equals);
    order.sort(Comparator.comparing(it -> unreachable.contains(it) ? 2 : listed.contains(it) ? 0 : 1));
  }

  void forgetFailures() {
    failures.clear();
  }

  boolean allLeadToADrill() {
    return given.stream().map(failures::get).allMatch(it -> it != null && it.getCode() == Code.CODE_CONFLICT);
  }

  /** The refusal that ends the search, or null. Learned addresses that cannot be reached have no say. */
  Problem refusal() {
    List<Problem> refusals = order.stream().map(failures::get).filter(Endpoints::isRefusal).toList();
    long voters = order.stream()
        .filter(it -> given.contains(it) || !failures.containsKey(it) || isRefusal(failures.get(it))).count();
    List<Problem> strangers = refusals.stream().filter(it -> it.getCode() == Code.CODE_UNAUTHENTICATED).toList();
    if (2 * strangers.size() > voters) {
      return strangers.get(0);
    } else if (refusals.size() == voters) {
      return refusals.stream().filter(it -> it.getCode() == Code.CODE_OVERLOADED).findAny().orElse(refusals.get(0));
    }
    return refusals.stream().filter(Problem::getHoldsEverywhere).findAny().orElse(null);
  }

  static boolean isRefusal(Problem problem) {
    return problem != null && (problem.getCode() == Code.CODE_OVERLOADED || !GavelException.isRetryable(problem));
  }
}
