package example.gavel;

import gavel.v1.Exchange.Claim;
import gavel.v1.Exchange.SessionOpened;
import gavel.v1.Exchange.SessionRefused;
import java.security.SecureRandom;

/** One process's claim on a worker's name, and its epoch fence. See docs/reference/protocol/sessions.md. No I/O. */
final class Claimant {
  /** Serials count the worker's age in milliseconds from here, so that the cluster leaves its name to a later one. */
  private static final long SERIAL_AT_AGE_ZERO = 1L << 62;
  /** A session that is this much higher than another is no successor of it. */
  private static final long ALIAS_DISTANCE = 1L << 52;

  private final long startedAt = Loop.now();
  private final Claim.Builder claim;
  private long grantedSerial;
  private Long lastSession;
  private String cluster;
  private long epoch;
  /** The fence's epoch when the latest claim was made. */
  private long claimedInEpoch;

  /** What to do about a refusal. */
  enum Reaction { IGNORE, CLAIM, CLAIM_LATER, START_AFRESH, STOP }

  Claimant(String name) {
    claim = Claim.newBuilder().setName(name).setIncarnation(new SecureRandom().nextLong());
  }

  boolean hasClaimed() {
    return claim.getSerial() != 0;
  }

  boolean isLatestGranted() {
    return hasClaimed() && grantedSerial == claim.getSerial();
  }

  Claim nextClaim() {
    claimedInEpoch = epoch;
    return claim.setSerial(Math.max(SERIAL_AT_AGE_ZERO + Loop.now() - startedAt, claim.getSerial() + 1)).build();
  }

  /** Lets a message through the fence, which rises to its epoch, unless it is from an older one or another cluster. */
  boolean admit(String fromCluster, long inEpoch) {
    if (!fromCluster.equals(cluster) || Long.compareUnsigned(inEpoch, epoch) < 0) {
      return false;
    }
    epoch = inEpoch;
    return true;
  }

  /** Returns why the worker must stop, or null. */
  String takeGrant(SessionOpened grant) {
    cluster = cluster == null ? grant.getCluster() : cluster;
    if (!cluster.equals(grant.getCluster())) {
      return "this worker has served the cluster " + cluster + ", not " + grant.getCluster();
    }
    // A claim goes through the log after all that the worker had heard. The fence would drop all work, unnoticed.
    if (grant.getSerial() == claim.getSerial() && Long.compareUnsigned(grant.getEpoch(), claimedInEpoch) < 0) {
      return "the cluster has gone back from epoch " + claimedInEpoch + " to " + grant.getEpoch()
          + "; see \"A shard that is ahead of the cluster\" in the operations guide";
    }
    admit(cluster, grant.getEpoch());
    claim.setResume(grant.getSession());
    lastSession = grant.getSession();
    grantedSerial = grant.getSerial();
    return null;
  }

  Reaction takeRefusal(SessionRefused refusal) {
    long session = refusal.getSession();
    return switch (refusal.getReason()) {
      case REASON_HELD -> takeHeld(session);
      case REASON_EXPIRED -> {
        if (claim.hasResume() && claim.getResume() != session) {
          yield Reaction.IGNORE;
        }
        claim.clearIntent();
        yield Reaction.START_AFRESH;
      }
      case REASON_CHALLENGED -> Reaction.CLAIM;
      case REASON_CONTESTED -> Reaction.CLAIM_LATER;
      default -> Reaction.STOP;
    };
  }

  private Reaction takeHeld(long holder) {
    // It answers an earlier claim. Dropping a live session for it could start its jobs a second time.
    if (claim.hasResume()) {
      return Reaction.IGNORE;
    } else if (lastSession != null && holder - lastSession > 0 && holder - lastSession < ALIAS_DISTANCE) {
      return Reaction.STOP;
    }
    claim.setReplace(holder);
    return Reaction.CLAIM;
  }
}
