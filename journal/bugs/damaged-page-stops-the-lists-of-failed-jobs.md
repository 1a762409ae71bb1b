# One damaged page can stop the lists of failed and lost jobs for good

**Found by** a model testing the fixes to disks and tokens.

**How it shows.** With one bit flipped in a group of one, the lists of failed and of lost jobs answered 503. So they did on three replicas that were restored from its backup.

**Promise.** A damaged page costs only its own keys.

**Cause.** `Listing::read` (`crates/storage/src/keys/attention.rs:101`) goes through the pages from the first, and ends at a damaged one. It is older than ac5d6441, whose stand-ins now carry it through a restore.

**Control.** The same list before the damage.

**Fix.** A listing passes over a page once every peer has been asked for it in vain, whether it holds the list, a job's record or its resolution. Its `next_page` remembers that, and the listing gets an error in place of its end.
A flag in the answer was rejected, since every existing client would take the short list for a whole one.

**Cost.** While the page is lost, every such list ends with an error, even for a queue that had no job on it. Code that collects a whole list before using it still gets only the error. The metrics count what can be read. A replica of 0.2.0 refuses the marked `next_page` as invalid.

**Test.** `damaged_page_stops_the_lists_of_failed_jobs` in `regressions/`.
