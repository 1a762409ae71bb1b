# Java and TypeScript handed back running handlers, and lost jobs that had not arrived

A tester found both in Go, and reading showed that these two SDKs did the same.

- **Two seconds after the grace, a handler that still ran was reported as handed back.** That freed its concurrency key, so the key's next job ran beside it for as long as the process lived.
  The program's wait still ends then, but the session stays, on threads that do not keep the process. It reports the handler when that stops, or from a shutdown hook in Java and an `exit` listener in Node.js.
- **A job that a grant had announced, and that had not arrived, was never reported.** The session's end then lost it if it was at-most-once. It is now `not_started` at the end of the grace, or when the worker would otherwise stop waiting.
  A worker that leaves without its last grant reports the next numbers likewise, one for each slot.

Waiting for the handler without limit was the other choice. A container would then be killed with the job still held, and the job charged.

Tests: `test_handing_back.py`.

## Cost

A process that is killed while such a handler runs has that attempt charged, where it used to be free.
A JVM runs its shutdown hooks side by side. So after a signal the hand-back is not quite its last act: the handler can run for as long as the slowest other hook. Under Spring its open transaction cannot commit by then.
