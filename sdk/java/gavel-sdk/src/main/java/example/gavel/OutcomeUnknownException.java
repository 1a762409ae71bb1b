package example.gavel;

/** Some try went unanswered, and may yet take effect. Send the same request again, under {@link #key()}. */
public final class OutcomeUnknownException extends GavelException {
  OutcomeUnknownException(String detail, String key, Throwable cause) {
    super("outcome_unknown", detail, key, cause);
  }
}
