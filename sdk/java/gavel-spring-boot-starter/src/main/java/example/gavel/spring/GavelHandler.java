package example.gavel.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Makes a bean's method the handler of a queue. It may take an {@link example.gavel.Attempt}, and one other parameter,
 * which is given the payload. What it returns or throws means what it does for a {@link example.gavel.Handler}.
 */
@Documented
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
public @interface GavelHandler {
  /** The queue. It may have <code>${placeholders}</code>. */
  String value();
}
