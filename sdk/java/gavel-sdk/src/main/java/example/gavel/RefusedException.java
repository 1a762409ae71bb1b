package example.gavel;

/** The call had no effect, and never will. Its code says whether a later call may work. */
public final class RefusedException extends GavelException {
  RefusedException(String code, String detail, String key, Throwable cause) {
    super(code, detail, key, cause);
  }

  static RefusedException invalid(String detail) {
    return new RefusedException("invalid", detail, null, null);
  }
}
