# F833: a main token that could not be read was called wrong

**How it showed.** In the check of the promises, a replica with a folder in the place of `token` said 401, where the guide promises 503 (D114). A wrong owner or mode did the same. A client takes 401 as final, and asks no other replica.

**Cause.** F393 counted a file that is closed to the process, or open to others, as a revocation.

**Fix** ([`reload.go`](../../internal/ops/config/reload.go)). Only a file that has gone, or holds no token, is one. Any other failure gives 503. Neither lets anybody in, and neither stops a start (F763).

**Cost.** Until the file is mended or removed, that replica says 503 to wrong tokens too.

**Tests.** Two new cases of `TestAFailedReadOfTheTokenIsNoRevocation` fail without the fix.
