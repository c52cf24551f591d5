# F763: after the main token was revoked, no replica could start again

**How it showed.** A tester who played the operator removed the file `token` on each replica, as the guide allows. All went well until they restarted. Then each exited, and the log stopped.

**Cause.** A file that was missing, closed or bad counted as a revocation at every read but the first.

**Fix** ([`reload.go`](../../internal/ops/config/reload.go)). It does at the first too. The replica logs an error, and takes up a token as soon as one is written.

**Cost.** A wrong path or mode of that file no longer stops a replica. It shows in its log, and as a 401 for the main token, or since F833 a 503 if the file is there.

**Tests.** `TestARevokedTokenStopsNoStart` failed before and passes now.
