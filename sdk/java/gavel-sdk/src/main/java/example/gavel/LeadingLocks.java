package example.gavel;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Lets a {@code LOCK TABLE} that begins a branch on PostgreSQL come before its snapshot, as it would in a plain transaction.
 *
 * <p>Above READ COMMITTED the first query fixes the snapshot, and the join's checks and its guard are queries. So when a
 * lock comes first, the transaction is begun again without them, and the guard is put back before any other statement.
 */
final class LeadingLocks {
  private static final String BLANK = "(?:\\s++|/\\*.*?\\*/|--[^\\n]*+)*+";
  private static final int FLAGS = Pattern.CASE_INSENSITIVE | Pattern.DOTALL;
  private static final Pattern LOCK = Pattern.compile(BLANK + "LOCK\\b", FLAGS);
  private static final Pattern SETTING = Pattern.compile(BLANK + "(SET|RESET|SHOW)\\b", FLAGS);
  private static final Pattern SAVEPOINT = Pattern.compile(BLANK + "(SAVEPOINT|RELEASE|ROLLBACK)\\b", FLAGS);
  private static final int MOST_SETTINGS = 100;

  private final Branch branch;
  private final String guard;
  /** To be made again, if the transaction is. */
  private final List<String> settings = new ArrayList<>();
  private Stage stage = Stage.JOINED;

  private enum Stage {
    /** The application has at most changed settings. */
    JOINED,
    /** It has run no query that was seen, but the transaction can no longer be begun again. */
    BOUND,
    /** It has been begun again, and has neither a snapshot nor a guard. */
    LOCKING,
    /** It would have its snapshot by now in any case. */
    RUNNING
  }

  LeadingLocks(Branch branch, String guard) {
    this.branch = branch;
    this.guard = guard;
  }

  /** As {@link Branch#admit}. */
  synchronized void admit(String sql, boolean isInBatch) throws SQLException {
    if (stage == Stage.RUNNING) {
      return;
    } else if (sql == null) {
      leave(Stage.BOUND);
      return;
    }
    List<String> parts = List.of(sql.strip().split(";")).stream().filter(it -> !it.isBlank()).toList();
    List<String> leading = parts.stream().takeWhile(it -> begins(it, LOCK) || begins(it, SETTING)).toList();
    boolean isAlone = leading.size() == parts.size() && !isInBatch;
    if (leading.stream().anyMatch(it -> begins(it, LOCK))) {
      lock(isAlone);
    } else if (!isAlone || settings.size() == MOST_SETTINGS) {
      leave(parts.stream().allMatch(it -> begins(it, SETTING) || begins(it, SAVEPOINT)) ? Stage.BOUND : Stage.RUNNING);
    } else {
      settings.add(sql);
    }
  }

  private static boolean begins(String sql, Pattern word) {
    return word.matcher(sql).lookingAt();
  }

  private void leave(Stage next) throws SQLException {
    if (stage == Stage.LOCKING) {
      branch.execute(guard);
    }
    stage = next;
  }

  private void lock(boolean isAlone) throws SQLException {
    if (stage == Stage.LOCKING && isAlone) {
      return;
    }
    String isolation = show("transaction_isolation");
    if (isolation.startsWith("read ")) {
      stage = Stage.RUNNING;
      return;
    } else if (stage != Stage.JOINED || !isAlone) {
      throw new SQLException("this LOCK would come after the branch's snapshot; send it first, by itself, and not in a batch", "25001");
    }
    String timeout = show("lock_timeout");
    branch.connection.rollback();
    // The savepoint lets a rollback prove that the transaction was whole, so that a lock's timeout is tried again.
    branch.execute("SET TRANSACTION ISOLATION LEVEL " + isolation + ", READ WRITE; SET LOCAL lock_timeout = '" + timeout
        + "'; SAVEPOINT gavel_branch");
    stage = Stage.LOCKING;
    for (String setting : settings) {
      branch.execute(setting);
    }
  }

  private String show(String setting) throws SQLException {
    try (Statement statement = branch.connection.createStatement(); ResultSet row = statement.executeQuery("SHOW " + setting)) {
      row.next();
      return row.getString(1);
    }
  }
}
