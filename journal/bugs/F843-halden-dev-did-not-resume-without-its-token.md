# F843: `halden dev` did not resume once its token had been revoked

**How it showed.** A reader of [F763](F763-no-start-after-the-main-token-was-revoked.md)'s fix suspected it. With the file `token` removed, `halden dev` ended with `no such file or directory`, though its replicas start without one.

**Cause.** `LayOut` read the token, and took any error for a failure.

**Fix** ([`layout.go`](../../internal/ops/config/layout.go)). A file that has gone, or holds no token, is a revocation, and stops no start. No new one is made.

**Cost.** None.

**Tests.** `TestANetworkResumesWithoutItsToken` failed before and passes now.
