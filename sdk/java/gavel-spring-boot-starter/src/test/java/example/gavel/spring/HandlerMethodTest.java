package example.gavel.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import example.gavel.Attempt;
import example.gavel.JobSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.springframework.scheduling.annotation.Async;
import org.springframework.util.ReflectionUtils;

class HandlerMethodTest {
  record Item(String name) {}

  abstract static class Lister<T> {
    Object first(Attempt attempt, List<T> items) {
      return items.get(0);
    }
  }

  static class Shop extends Lister<Item> {
    @Async
    void later(Item item) {}

    void ambiguous(Item one, Item other) {}
  }

  private static HandlerMethod handler(String name) {
    return new HandlerMethod(new Shop(), Shop.class, ReflectionUtils.findMethod(Shop.class, name, (Class<?>[]) null));
  }

  @Test
  void aPayloadHasTheTypeThatTheBeanDeclares() throws Exception {
    assertEquals(new Item("tea"), handler("first").handle(Attempt.forTest(JobSpec.of("q", List.of(new Item("tea"))))));
  }

  @Test
  void aMethodThatCannotWorkIsRefusedAtTheStart() {
    assertThrows(IllegalStateException.class, () -> handler("later"));
    assertThrows(IllegalStateException.class, () -> handler("ambiguous"));
  }
}
