package example.gavel;

import java.util.concurrent.Callable;

/** Runs around each attempt, on its thread and within its timeout. */
@FunctionalInterface
public interface Hook {
  /** If it throws, or never calls {@code next}, the attempt fails. Otherwise that ends as the handler did. */
  void around(Attempt attempt, Callable<Object> next) throws Exception;
}
