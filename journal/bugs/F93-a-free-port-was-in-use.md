# F93: a port that a test had found free was in use

**How it showed.** `TestBINDThroughAnOutage` failed in CI with "address already in use". Any test that starts a network could.

**Cause.** A port is tried by binding and closing it. A child that another test forks at that moment has a copy of the socket until its exec.

**Fix.** `testport.Free` holds `syscall.ForkLock` while it tries ports, so no child is forked meanwhile.

**Cost.** None to the product.

**Tests.** `TestBugFreeAddressIsStillHeldByAChild`, now in `internal/testkit/testport`, found 160 of 600 addresses in use without the fix, and finds none with it.

**A sibling.** `TestAReplicasProbesMayOverlap` once found its address in use, in a full run of CI. The transport's tests had never started a program, until one of them was marked as expected to fail, which runs it in a child.
`knownbug` now starts that child before any parallel test is let go.
