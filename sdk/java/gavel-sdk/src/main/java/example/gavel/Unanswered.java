package example.gavel;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The keys whose writes have had an unknown outcome, each with the lineage that it was first sent to. That keeps such
 * a key from being new to another lineage, after a restore from a backup.
 */
final class Unanswered {
  private static final int REMEMBERED = 1 << 16;
  /** Letter case counts in every key but a UUID, a ULID, or one of those with .job-N. */
  private static final Pattern CASELESS = Pattern.compile(
      "(\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|[0-7][0-9A-HJKMNP-TV-Za-hjkmnp-tv-z]{25})(\\.job-\\d+)?");

  /** Those of transactions' jobs are apart, so that they crowd out no call's own. */
  private final Table own = new Table();
  private final Table jobs = new Table();
  private final Set<Long> lineages = new HashSet<>();

  /** The only lineage that may take the call's keys for new. */
  long lineageFor(Call.Subject subject, long latest) {
    if (lineages.isEmpty() || lineages.size() == 1 && lineages.contains(latest)) {
      return latest;
    }
    List<String> writes = subject.writes().get();
    for (String key : writes.isEmpty() ? List.of(subject.key()) : writes) {
      for (Table table : List.of(own, jobs)) {
        Long noted = table.get(folded(key));
        if (noted != null && noted != latest) {
          return noted;
        }
      }
    }
    return latest;
  }

  void note(Call.Subject subject, long lineage) {
    List<String> writes = lineage == 0 ? List.of() : subject.writes().get();
    for (int i = 0; i < writes.size(); i++) {
      lineages.add(lineage);
      (i == 0 ? own : jobs).note(folded(writes.get(i)), lineage);
    }
  }

  private static String folded(String key) {
    return CASELESS.matcher(key).matches() ? key.toLowerCase(Locale.ROOT) : key;
  }

  /** Has at least the latest {@link #REMEMBERED} keys, and at most twice as many. */
  private static final class Table {
    private Map<String, Long> newer = new HashMap<>();
    private Map<String, Long> older = new HashMap<>();

    Long get(String key) {
      return newer.getOrDefault(key, older.get(key));
    }

    void note(String key, long lineage) {
      Long first = get(key);
      if (newer.size() == REMEMBERED) {
        older = newer;
        newer = new HashMap<>();
      }
      newer.put(key, first == null ? lineage : first);
    }
  }
}
