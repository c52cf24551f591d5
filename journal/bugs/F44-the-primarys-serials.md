# F44: after a serial was used twice, the published zone was not the primary's

**How it showed.** Knot held two zones under one serial, and a delegation that it had removed was cosigned in every later version. And after
a change by hand, which takes the next serial, the version of the primary with that serial was never published.

**Cause.** An IXFR names its base only by a serial, and the result was never compared with the whole zone. A version whose serial was not
above the published one was refused.

**Fix.** The result of an IXFR counts only if its own ZONEMD record matches; otherwise the whole zone is transferred. An unsigned version
whose serial has been taken goes out under the next free one. A replica does that only when it can tell that the version was never
published, or a late one would undo a change by hand: the serials are equal, or it saw this same published zone while the primary still had
an older version.

**Cost.** Without ZONEMD, each new version is one whole transfer for each replica. After a change by hand, the published serial is ahead of
the primary's until that catches up; no other byte differs. When a replica cannot tell which came first, it still refuses the version and
logs what to do, and the next one goes through.

**Tests.** `TestBugAPrimaryThatReusedASerialIsNeverMatchedAgain` and `TestBugThePrimarysNextSerialIsSkippedAfterAChangeByHand`, which first
showed it with Knot, failed before and pass now. `TestTransfers` has a new case, and
`TestASerialIsRaisedOnlyForAVersionThatWasNeverPublished` is new.
