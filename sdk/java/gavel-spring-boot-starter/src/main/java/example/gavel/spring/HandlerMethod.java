package example.gavel.spring;

import example.gavel.Attempt;
import example.gavel.Handler;
import example.gavel.Payload;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.Arrays;
import org.springframework.aop.support.AopUtils;
import org.springframework.core.GenericTypeResolver;
import org.springframework.core.KotlinDetector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.scheduling.annotation.Async;
import org.springframework.util.ReflectionUtils;

/** A method with {@link GavelHandler}. It is called through its bean's proxy, so that other annotations apply. */
final class HandlerMethod implements Handler {
  private final Object bean;
  private final Method method;
  private final Type[] parameters;

  HandlerMethod(Object bean, Class<?> type, Method declared) {
    boolean isAsync = AnnotatedElementUtils.hasAnnotation(declared, Async.class)
        || AnnotatedElementUtils.hasAnnotation(type, Async.class);
    if (isAsync && declared.getReturnType() == void.class || KotlinDetector.isSuspendingFunction(declared)) {
      throw new IllegalStateException(declared + " would return before its work is done; return a CompletableFuture");
    } else if (Arrays.stream(declared.getParameterTypes()).filter(it -> it != Attempt.class).count() > 1) {
      throw new IllegalStateException(declared + " may take an Attempt and one payload, and nothing else");
    } else if (AopUtils.isCglibProxy(bean) && Modifier.isFinal(declared.getModifiers())) {
      throw new IllegalStateException(declared + " is final, so its bean's proxy cannot call it");
    }
    this.bean = bean;
    method = AopUtils.selectInvocableMethod(declared, bean.getClass());
    ReflectionUtils.makeAccessible(method);
    parameters = Arrays.stream(declared.getGenericParameterTypes())
        .map(it -> GenericTypeResolver.resolveType(it, type)).toArray(Type[]::new);
  }

  @Override
  public Object handle(Attempt attempt) throws Exception {
    try {
      return method.invoke(bean, Arrays.stream(parameters).map(it -> argument(it, attempt)).toArray());
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof Exception thrown ? thrown : e;
    }
  }

  private static Object argument(Type type, Attempt attempt) {
    if (type == Attempt.class) {
      return attempt;
    } else if (type == Payload.class) {
      return attempt.payload();
    }
    return type == byte[].class ? attempt.payload().bytes() : attempt.payload().read(type);
  }
}
