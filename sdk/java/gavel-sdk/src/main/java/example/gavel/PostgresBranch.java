package example.gavel;

import gavel.v1.Exchange.Welcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A branch on PostgreSQL. Its SQL is that of the adapter's branches/joins.sql. */
final class PostgresBranch extends Branch {
  /** The cursor makes a COMMIT fail. Its loss, or the savepoint's, shows that the transaction has been replaced. */
  private static final String GUARD =
      "DECLARE gavel_branch NO SCROLL CURSOR WITH HOLD FOR SELECT gavel.forbid_commit(); SAVEPOINT gavel_branch";
  private static final String PROMISE_PROOF = "SET LOCAL gavel.awaits_standbys = on";
  /** A prepare succeeds even if its wait for the synchronous standbys is cancelled. */
  private static final String PROOF = "SELECT gavel.check_branch(NULL, NULL, NULL, NULL) "
      + "WHERE pg_catalog.current_setting('synchronous_standby_names') <> ''";
  private static final String NO_SUCH_CURSOR = "34000";
  private static final String TRANSACTION_HAS_FAILED = "25P02";
  private static final Set<String> NO_SUCH_SAVEPOINT = Set.of("3B001", "25P01");
  private static final Map<String, String> CURES_AT_JOIN = Map.of(
      "3F000", NO_ADAPTER + " with --branches",
      "42883", NO_ADAPTER + " with --branches",
      "42501", "this role may not join a branch; run `GRANT USAGE ON SCHEMA gavel TO ROLE` "
          + "and `GRANT EXECUTE ON FUNCTION gavel.mark_branch TO ROLE`",
      "42P03", "this connection has been joined already; give each shard its own",
      "25006", "a branch writes its marker, so it cannot be read-only");

  private final LeadingLocks leadingLocks = new LeadingLocks(this, GUARD);
  private String gid;

  PostgresBranch(String shard, Connection connection, Welcome cluster) throws SQLException {
    super(shard, connection, cluster);
  }

  @Override
  void begin(String isolation, OpenTransaction transaction) throws SQLException {
    setAutoCommit(false);
    try {
      execute((isolation == null ? "" : isolation + "; ") + "SELECT gavel.begin_branch(" + where() + "); " + GUARD);
    } catch (SQLException e) {
      throw withCure(e, CURES_AT_JOIN.get(stateOf(e)));
    }
  }

  @Override
  void admit(String sql, boolean isInBatch) throws SQLException {
    leadingLocks.admit(sql, isInBatch);
  }

  @Override
  void prepare(int place, String name) throws SQLException {
    gid = literal("gavel-branch:" + place + ":" + name);
    try {
      admit(null, false);
      String mark = "SELECT gavel.mark_branch(" + where() + ", " + literal(name) + ")";
      execute(String.join("; ", "CLOSE gavel_branch", PROMISE_PROOF, mark, "PREPARE TRANSACTION " + gid, PROOF));
    } catch (SQLException e) {
      String state = stateOf(e);
      // Class 08 is the connection's, and 57P0 the server's end. Any other error came after the cursor was found.
      boolean isUnproven = state.equals(TRANSACTION_HAS_FAILED) || state.isEmpty() || state.matches("08...|57P0.");
      fate = state.equals(NO_SUCH_CURSOR) ? Fate.ENDED_EARLY : isUnproven ? Fate.UNPROVEN : Fate.INTACT;
      throw withCure(e, null);
    }
  }

  @Override
  void end(String verb) throws SQLException {
    setAutoCommit(true);
    execute(verb + " PREPARED " + gid);
  }

  @Override
  void undo() throws SQLException {
    if (fate == Fate.UNPROVEN) {
      try {
        execute("ROLLBACK TO SAVEPOINT gavel_branch");
        fate = Fate.INTACT;
      } catch (SQLException e) {
        fate = NO_SUCH_SAVEPOINT.contains(stateOf(e)) ? Fate.ENDED_EARLY : fate;
      }
    }
    connection.rollback();
  }

  /** A NOWAIT has a lock timeout's code too, and only the routine that raised it tells them apart. */
  static boolean isConflict(SQLException error) {
    String state = stateOf(error);
    return state.equals("40001") || state.equals("40P01") || state.equals("55P03") && isFromATimeout(error);
  }

  private static boolean isFromATimeout(SQLException error) {
    try {
      Object message = error.getClass().getMethod("getServerErrorMessage").invoke(error);
      return message != null && "ProcessInterrupts".equals(message.getClass().getMethod("getRoutine").invoke(message));
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }

  /** The arguments by which a database checks that it is the one meant. */
  private String where() {
    return literal(shard) + ", " + literal(cluster.getCluster()) + ", " + Long.toUnsignedString(cluster.getIdentity());
  }

  private static String literal(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private static String stateOf(SQLException error) {
    return Objects.toString(error.getSQLState(), "");
  }
}
