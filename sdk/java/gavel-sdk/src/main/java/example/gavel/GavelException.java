package example.gavel;

import gavel.v1.Types.Code;
import gavel.v1.Types.Problem;
import java.util.Locale;

/** Why a call failed, or a worker stopped. Two subtypes say whether the call can still take effect. */
public sealed class GavelException extends RuntimeException permits RefusedException, OutcomeUnknownException {
  private final String code;
  private final String key;
  /** It is about the connection, and says nothing of this call. */
  boolean refusesConnection;

  GavelException(String code, String detail, String key, Throwable cause) {
    super(code + ": " + detail, cause);
    this.code = code;
    this.key = key;
  }

  static GavelException of(Problem problem, String key) {
    String code = problem.getCode().name().replace("CODE_", "").toLowerCase(Locale.ROOT);
    if (isUnknown(problem)) {
      return new OutcomeUnknownException(problem.getDetail(), key, null);
    }
    return switch (problem.getCode()) {
      case CODE_NOT_FOUND, CODE_KEY_EXPIRED -> new GavelException(code, problem.getDetail(), key, null);
      default -> new RefusedException(code, problem.getDetail(), key, null);
    };
  }

  static Problem problem(Code code, String detail) {
    return Problem.newBuilder().setCode(code).setDetail(detail).build();
  }

  /** A code from a later release could mean anything. */
  static boolean isUnknown(Problem problem) {
    return switch (problem.getCode()) {
      case CODE_OUTCOME_UNKNOWN, CODE_UNSPECIFIED, UNRECOGNIZED -> true;
      default -> false;
    };
  }

  static boolean isRetryable(Problem problem) {
    return switch (problem.getCode()) {
      case CODE_NO_QUORUM, CODE_RECOVERING, CODE_SHARD_UNAVAILABLE, CODE_OVERLOADED, CODE_CONFLICT,
          CODE_OUTCOME_UNKNOWN -> true;
      default -> false;
    };
  }

  /** As in HTTP and on the command line, such as {@code not_found}. */
  public String code() {
    return code;
  }

  /** The call's key, which the client may have made, or null. Use it to try again. */
  public String key() {
    return key;
  }
}
