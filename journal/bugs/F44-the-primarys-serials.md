# F44: after a serial was used twice, the published zone was not the primary's

**How it showed.** Knot held two zones under one serial, and a delegation that it had removed was cosigned in every later version. And after
a change by hand, which takes the next serial, the version of the primary with that serial was never published.

**Cause.** An IXFR names its base only by a serial, and the result was never compared with the whole zone. A version whose serial was not
above the published one was refused.

**Fix.** The result of an IXFR counts only if its own ZONEMD record matches; otherwise the whole zone is transferred. An unsigned version
whose serial has been taken goes out under the next free one. A replica does that only when the log shows that the version was never
published, or a late one would undo a change by hand: it replays the changes since it last saw the primary with an older version.

**Cost.** Without ZONEMD, each new version is one whole transfer for each replica. After a change by hand, the published serial is ahead of
the primary's until that catches up; no other byte differs. Such a version costs a replay of the changes since the last look, normally those of 30 s.

**Tests.** `TestBugAPrimaryThatReusedASerialIsNeverMatchedAgain` and `TestBugThePrimarysNextSerialIsSkippedAfterAChangeByHand`, which first
showed it with Knot, failed before and pass now. `TestTransfers` has a new case, and
`TestASerialIsRaisedOnlyForAVersionThatWasNeverPublished` is new.

**Attack.** The first fix judged by serials. A late replica then undid a change by hand that had kept the serial, and a version was lost for good after two recent changes by hand, just after
another version, or if the change came during its transfer. So the log is replayed instead. Four cases of `TestASerialIsRaisedOnlyForAVersionThatWasNeverPublished`, and
`TestAVersionThatLosesItsSerialOnTheWayIsPublishedAtTheNextTry`, failed before. A replica that has just started has no place to replay from:
`TestAVersionAfterAChangeByHandIsPublishedByAReplicaThatHasJustStarted` is marked. `TestStepsCountOnlyIfTheDigestMatches` is new, for the ZONEMD rule.
A third reader found no order of events, by reading, that undoes a change by hand. A replica that cannot read its log for the replay does not try again for that version, and logs so.

**Still open.** If a change by hand has taken the serial of the hidden primary's next version, and no replica has been running since before that version and can read its log since then, it is refused, and the
log says `raise the serial`. Raise the primary's serial once more.
