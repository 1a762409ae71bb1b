# Only root can replace a token's file that another user wrote

Found by a model testing the fixes to gateways and clients.

**How it shows.** If a token in your own folder belongs to root or to a service's user, your own `gavel token create --out` fails there with `Operation not permitted`. Keys and certificates are written in the same way.

**Promise.** What worked under release 0.2.0 goes on working.

**Cause.** `keep_owner` fails the write if `fchown` is refused, as it is for everybody but root (`crates/trust/src/lib.rs:78`).

**Control.** A file that the user wrote is replaced. The build before 8fa41a81 replaces both.

**Fix.** Whoever may not give the file away keeps it, as under 0.2.0.

**Cost.** The old owner then cannot read it. Only root can renew a service's file for it.

**Test.** `owner_of_a_folder_cannot_renew_a_token`.
