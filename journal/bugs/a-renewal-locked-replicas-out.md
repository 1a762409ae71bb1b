# Renewing certificates as root locked Compose's replicas out

A model testing the operator's tools ran `deploy/found-compose` and then `gavel certs renew`, both as root. The replicas kept their old certificates, and all exited at their next start.

**Cause.** A secret is replaced by renaming a new file over it, and the new file was root's, with mode 600.

**Fix.** The new file gets the old one's owner, for tokens too. In a folder such as `/tmp` it does not, since anybody could leave a file there to be given the secret. Taking the folder's owner was the other choice, but a service's files often lie in a folder of root's.

**Test.** `regressions/run renewed_key_changes_its_owner`.
