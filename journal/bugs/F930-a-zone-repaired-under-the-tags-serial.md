# F930: a zone that was repaired under the tag's own serial was never fetched, and the next version was late or refused

**How it showed.** A tester of [F868](F868-a-repaired-version-was-never-fetched.md)'s fix sent a repaired 8 with `--serial keep` after Knot's 8 had been published, and restarted Knot with it. The replicas went on logging that the zones differ, and version 9 came after 31 s.
If an unknown zone with a high serial had come before the repair, 9 was refused with `raise the serial`; [F866](F866-an-unknown-zone-held-up-new-serials.md)'s fix had brought that.

**Cause.** A replica kept its copy of the tag's version, so an IXFR said that nothing was new, and the serials never began anew. The steps to 9 did not fit that copy, and the whole transfer waited for the next try.

**Fix** (`putback.go`, [`transfer.go`](../../internal/dns/primary/transfer.go)). A replica reads the log before the transfer. It takes the whole zone if another is published under its copy's serial, or while the serials may begin anew.
If the answer to an IXFR does not fit the copy, it takes the whole zone at once.

**Cost.** In those two states each replica transfers the whole zone at each try, as in F868.

**Tests.** All four cases of `TestAZoneThatWasRepairedUnderTheTagsSerialIsFetched` and three of `TestTransfers` failed before and pass now. Two of those had expected the errors that `TestStepsMakeTheZone` now checks. `TestAChangeByHandCausesNoWholeTransfer` limits the cost.
