# F2114: version 6's `--serial keep` advances the serial

**Found by.** A model that tested the operators' tools.

**How it showed.** `halden submit --serial keep` of version 6 succeeds at upgraded replicas, and the serial moves.

**Cause.** That program sends no `?serial=keep`, and without it the specification has the authority advance the serial.

**Why no fix was kept.** Its two requests were recorded beside those of a Go program that follows the specification of 2b0540e1 and expects an advance. They differ only in the time. So whatever a replica does, it does to both.

A fix was built all the same: keep the serial of an unsigned zone if the request is binary, asks for an early answer and comes from Go's HTTP library. The test below then passed. The same request from a documented program was confirmed with serial 7 in place of 8, so no DNS server would have fetched it. A takedown that never arrives is worse than a serial that is one too high, and to refuse both would stop programs that are right. The changelog has the step: upgrade submitters' `halden` with the replicas.

A second fix [refuses that request](../refusing-version-6s-request.patch), if it also has `Halden-Sent`. Version 6 then exits with 1, and the serial stays. But each change of a Go program that sends binary edits as the specification says, and leaves the serial to the authority, is refused too, as `TestAConflictCostsNoMoreThanItsOwnSize` showed. So it was left out.

**Ended** by [Old programs go](../old-programs-go.md). That program is no longer supported, so its test is deleted. Upgrade submitters' `halden`.
