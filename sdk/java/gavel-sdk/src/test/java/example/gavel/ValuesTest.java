package example.gavel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A payload is what the program gave, or is refused. A result fails its job only by work that has failed or is undone. */
class ValuesTest {
  private static final Future<?> FAILED = CompletableFuture.failedFuture(new IllegalStateException("no paper"));

  record Pair(Object first, Object second) {}

  record Ping() {}

  record Hiding(@JsonIgnore Object hidden) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  interface Shape {}

  record Square(int side) implements Shape {}

  record Drawing(Set<Shape> shapes, Set<String> tags) {}

  record Plan(@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) List<Object> list,
      @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) Set<Object> set) {}

  static class Secretive {
    Object content;

    Secretive(Object content) {
      this.content = content;
    }
  }

  static class Open {
    @JsonAnyGetter
    Map<String, Object> all() {
      return content;
    }

    private Map<String, Object> content = Map.of("a", 1);
  }

  static class Endless {
    public Endless getLeft() {
      return new Endless();
    }

    public Endless getRight() {
      return new Endless();
    }
  }

  /** As a lazy collection is, once its session has been closed. */
  static class Unreadable extends AbstractList<Object> {
    @Override
    public Object get(int index) {
      throw new IllegalStateException("no session");
    }

    @Override
    public int size() {
      throw new IllegalStateException("no session");
    }
  }

  /** As Spring Data's is. */
  record Page(List<String> content) implements Iterable<String>, Supplier<Object> {
    @Override
    public Iterator<String> iterator() {
      return content.iterator();
    }

    @Override
    public Object get() {
      return content.stream();
    }
  }

  private static Payload payload(Object value) {
    return Attempt.forTest(JobSpec.of("q", value)).payload();
  }

  private static String sent(Object value) {
    return payload(value).toString();
  }

  private static String result(Object returned) throws Exception {
    var handlers = new Handlers(Map.of("q", attempt -> returned), List.of(), JsonMapper.shared());
    return handlers.run(Attempt.forTest(JobSpec.of("q", 1))).result().toStringUtf8();
  }

  private static Object circle() {
    var members = new HashMap<String, Object>();
    members.put("self", new Pair(members, 1));
    return members;
  }

  @Test
  void aPayloadWithinAnotherKeepsItsJson() {
    assertEquals("{\"first\":[1.50,\"é\"],\"second\":null}", sent(new Pair(payload(List.of(new BigDecimal("1.50"), "é")), payload(new byte[0]))));
    for (String broken : List.of("a b", "1, 2", "{} {}", " ")) {
      assertThrows(RefusedException.class, () -> sent(List.of(payload(broken.getBytes()))), broken);
    }
  }

  @Test
  void aSpecHasEachPayloadAsItWasGiven() {
    var parcel = new HashMap<String, Integer>();
    var bytes = new byte[1];
    var spec = new TransactionSpec();
    var encoder = Encoder.adopt(JsonMapper.builder().build());
    for (int n = 1; n <= 3; n++) {
      parcel.put("n", n);
      bytes[0] = (byte) ('0' + n);
      spec = spec.job(JobSpec.of("q", parcel)).part("shard", bytes);
    }
    var sent = spec.encode(encoder);
    assertEquals(List.of("{\"n\":1}", "{\"n\":2}", "{\"n\":3}"), sent.getJobsList().stream().map(it -> it.getPayload().toStringUtf8()).toList());
    assertEquals(List.of("1", "2", "3"), sent.getPartsList().stream().map(it -> it.getPayload().toStringUtf8()).toList());

    TransactionSpec changed = spec;
    assertThrows(RefusedException.class, () -> changed.encode(new Encoder(JsonMapper.shared())));
  }

  @Test
  void whatWouldLoseItsContentsIsRefused() {
    Runnable lambda = () -> { };
    for (Object value : List.of(new Secretive(1), CompletableFuture.completedFuture(1), lambda, new Unreadable(), circle(),
        JobSpec.of("q", 1))) {
      for (Object place : List.of(value, List.of(value), new Pair(1, value), Map.of("a", value))) {
        assertThrows(RefusedException.class, () -> sent(place), value.getClass().getName());
      }
    }
    assertEquals("[{},{},{},{\"a\":1}]", sent(List.of(new Ping(), new Object(), new Hiding(1), new Open())));
  }

  @Test
  void aSetWithNoOrderIsSorted() {
    assertEquals("[\"a\",\"b\",\"c\\\"\",\"d\",\"e\",\"é\"]", sent(Set.of("e", "é", "d", "c\"", "b", "a")));
    assertEquals("[null,true,2,10,33,1.50]", sent(new HashSet<>(java.util.Arrays.asList(33, 10, 2, null, true, new BigDecimal("1.50")))));
    assertEquals("[1,2,3,4,5]", sent(Map.of(5, 0, 4, 0, 3, 0, 2, 0, 1, 0).keySet()));
    assertEquals("[1,16]", sent(Collections.unmodifiableSet(new HashSet<>(List.of(1, 16)))));
    assertEquals("[[1,2,3],[4,5,6]]", sent(Set.of(Set.of(6, 5, 4), Set.of(3, 2, 1))));
    assertEquals("{\"shapes\":[{\"@type\":\"Square\",\"side\":1},{\"@type\":\"Square\",\"side\":2}],\"tags\":[\"a\",\"b\",\"p\"]}",
        sent(new Drawing(Set.of(new Square(2), new Square(1)), new HashSet<>(List.of("p", "a", "b")))));
    var route = new TreeMap<>(Map.of(1, 3, 2, 1, 3, 2));
    for (Object ordered : List.of(List.of(3, 1, 2), new LinkedHashSet<>(route.values()), new CopyOnWriteArraySet<>(route.values()),
        route.headMap(4).values())) {
      assertEquals("[3,1,2]", sent(ordered));
    }
  }

  @Test
  void aPropertysMembersKeepTheirTypes() {
    var plan = new Plan(List.of(new Ping(), new Pair(1, 2)), new LinkedHashSet<>(List.of(new Pair(1, 2), new Ping())));
    String usual = JsonMapper.shared().writeValueAsString(plan);
    assertTrue(usual.contains("Pair"));
    assertEquals(usual, sent(plan));
    assertEquals(usual, sent(new Plan(plan.list(), Set.copyOf(plan.set()))));
  }

  @Test
  void aResultThatCannotBeReadIsDropped() throws Exception {
    var ended = new Thread(() -> { });
    ended.start();
    ended.join();
    for (Object value : List.of(new Unreadable(), new Secretive(1), ended)) {
      for (Object place : List.of(value, List.of(value), new Pair(1, value), CompletableFuture.completedFuture(value))) {
        assertTrue(result(place).startsWith("gavel: result dropped: "), value.getClass().getName());
      }
    }
    assertTrue(result(new Endless()).startsWith("gavel: result dropped: "));
  }

  @Test
  void aFutureIsAwaitedWhateverIsBesideIt() {
    for (Object value : List.of(new Pair(circle(), FAILED), new Pair(new Unreadable(), new Pair(1, List.of(FAILED))),
        new Hiding(FAILED), new Secretive(List.of(FAILED)), new Pair(CompletableFuture.failedFuture(new Snooze(java.time.Duration.ZERO)), FAILED))) {
      assertEquals("no paper", assertThrows(IllegalStateException.class, () -> result(value)).getMessage());
    }
  }

  @Test
  void aResultIsEncodedOnlyOnceItsFuturesHaveEnded() throws Exception {
    var mailed = new ArrayList<String>();
    var mailing = new FutureTask<>(() -> mailed.add("ada")) {
      @Override
      public Boolean get() {
        run();
        return true;
      }
    };
    assertEquals("{\"first\":[\"ada\"],\"second\":true}", result(new Pair(mailed, mailing)));
  }

  @Test
  void aPageIsAResult() throws Exception {
    assertEquals("{\"content\":[\"tea\"]}", result(new Page(List.of("tea"))));
  }
}
