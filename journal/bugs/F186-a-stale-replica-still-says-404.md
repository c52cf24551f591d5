# F186: a replica that knows that it is not current still says 404 of published statements

**How it showed.** `by-hand paused-leader` and `cut-off`, just after the fix of F20. The replica rightly said 503 for its head, and in every round 404 for `/statement/N` and `/certificate/N` of a statement
that had been out for over 3 s, also 10 s later (B9, B21, B22, D81).

**Cause.** `whenServing` in `readapi/readapi.go` lets an answer through if it is marked as holding for ever, and those endpoints return that mark together with their error. A lead: let it through only if there is no error.

**Tests.** `review/promises/by-hand cut-off`, which `review/findings/` plays as `a-stale-replica-says-404`.

**Still open.** A replica that is cut off, or has just been paused, says that the statements which it has missed do not exist. Ask another.
