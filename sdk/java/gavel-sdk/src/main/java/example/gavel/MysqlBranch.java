package example.gavel;

import gavel.v1.Exchange.Welcome;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;

/** A branch on MySQL, which is an XA transaction. Within one, the server itself refuses COMMIT, ROLLBACK and DDL. */
final class MysqlBranch extends Branch {
  private static final int FORMAT_ID = 1_734_440_549;
  private static final int LONGEST_QUALIFIER = 64;
  private static final int NO_PROCEDURE = 1305;
  private static final int NO_SUCH_XID = 1397;
  private static final Set<Integer> WAS_ROLLED_BACK = Set.of(1613, 1614);
  private static final Set<Integer> CONFLICTS = Set.of(1205, 1213, 1613, 1614);
  private static final Map<Integer, String> CURES_AT_JOIN = Map.of(
      1305, NO_ADAPTER + ", which needs MySQL and not MariaDB",
      1046, "the connection names no database; give it that of the shard",
      1370, "this user may not join a branch; run `GRANT EXECUTE, INSERT ON DATABASE.* TO USER`",
      1400, "this connection is in a transaction already; join it first");
  private static final String RESTORE_TIMEOUT =
      "SET innodb_lock_wait_timeout = CAST(COALESCE(@gavel_lock_wait, @@innodb_lock_wait_timeout) AS UNSIGNED), "
          + "lock_wait_timeout = CAST(COALESCE(@gavel_table_wait, @@lock_wait_timeout) AS UNSIGNED), "
          + "@gavel_lock_wait = NULL, @gavel_table_wait = NULL";

  /** Set once the transaction has started. */
  private String xid;
  private boolean wasVictim;

  MysqlBranch(String shard, Connection connection, Welcome cluster) throws SQLException {
    super(shard, connection, cluster);
  }

  @Override
  void begin(String isolation, OpenTransaction transaction) throws SQLException {
    String[] name = transaction.name().split("\\.", 3);
    if (name[2].getBytes(StandardCharsets.UTF_8).length > LONGEST_QUALIFIER) {
      throw RefusedException.invalid("with MySQL, the name of the first shard that is joined may have 64 bytes at most");
    }
    // A driver in autocommit believes that no transaction is open, and may change hosts between any two statements.
    setAutoCommit(false);
    try {
      String tag;
      try (Statement statement = connection.createStatement();
          ResultSet row = statement.executeQuery(
              "CALL gavel_begin_branch(" + literal(shard) + ", " + literal(cluster.getCluster()) + ", NULL)")) {
        row.next();
        tag = row.getString(1);
      }
      if (isolation != null) {
        execute(isolation);
      }
      String started = literal(name[0] + "." + name[1] + "." + tag) + ", " + literal(name[2]) + ", " + FORMAT_ID;
      execute("XA START " + started);
      xid = started;
    } catch (SQLException e) {
      throw withCure(e, CURES_AT_JOIN.get(e.getErrorCode()));
    }
  }

  @Override
  void prepare(int place, String name) throws SQLException {
    try {
      execute("CALL gavel_mark_branch(" + where() + ", " + literal(name) + ")");
      execute("XA END " + xid);
      fate = Fate.INTACT;
      execute("XA PREPARE " + xid);
    } catch (SQLException e) {
      throw withCure(e, null);
    }
    // A source that is read-only, or shutting down, answers OK to prepares that its successor will lack.
    try {
      execute("CALL gavel_prove_branch()");
    } catch (SQLException e) {
      if (e.getErrorCode() != NO_PROCEDURE) { // An older adapter has no proof.
        throw e;
      }
    }
  }

  @Override
  void end(String verb) throws SQLException {
    execute("XA " + verb + " " + xid);
  }

  @Override
  void undo() throws SQLException {
    if (xid != null) {
      try {
        execute("XA END " + xid);
      } catch (SQLException e) {
        wasVictim = WAS_ROLLED_BACK.contains(e.getErrorCode());
      }
      try {
        execute("XA ROLLBACK " + xid);
        fate = Fate.INTACT;
      } catch (SQLException e) {
        fate = fate == Fate.UNPROVEN && e.getErrorCode() == NO_SUCH_XID ? Fate.ENDED_EARLY : fate;
        throw e;
      }
    }
    execute(RESTORE_TIMEOUT);
  }

  @Override
  boolean wasVictim() {
    return wasVictim;
  }

  static boolean isConflict(SQLException error) {
    return CONFLICTS.contains(error.getErrorCode());
  }

  /** The arguments by which a database checks that it is the one meant. */
  private String where() {
    return literal(shard) + ", " + literal(cluster.getCluster()) + ", " + Long.toUnsignedString(cluster.getIdentity());
  }

  private static String literal(String text) {
    return "X'" + HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8)) + "'";
  }
}
