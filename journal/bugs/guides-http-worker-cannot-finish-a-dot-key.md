# The guide's HTTP worker cannot finish a job whose key is `.` or `..`

Found in 0.2.0 by a model testing the guides.

**How it shows.** The worker runs a job with the key `..`, its completion gets 404, and the job stays `running`.

**Promise.** [HTTP workers](../../docs/guides/http-workers.md): the worker works as printed, and any job can be completed by its key.

**Cause.** A key can be given only as a segment of the path. The script (`docs/guides/http-workers.md:23`) escapes it with jq's `@uri`, which leaves dots alone, and curl then resolves them.

**Fix.** Routes also take the key in the query, and the worker gives it there.

**Control.** A job with the key `...` succeeds.

**Test.** `guides_http_worker_cannot_finish_a_dot_key`.
