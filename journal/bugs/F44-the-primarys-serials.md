# F44: after a serial was used twice, the published zone was not the primary's

**How it showed.** Knot held two zones under one serial, and a delegation that it had removed was cosigned in every later version. And after
a change by hand, which takes the next serial, the version of the primary with that serial was never published.

**Cause.** An IXFR names its base only by a serial, and the result was never compared with the whole zone. A version whose serial was not
above the published one was refused.

**Fix.** The result of an IXFR counts only if its own ZONEMD record matches; otherwise the whole zone is transferred. An unsigned version
whose serial has been taken goes out under the next free one. A replica does that only when the log shows that the version was never
published, or a late one would undo a change by hand: it replays the changes since it last saw the primary with an older version.

A replica that has just started finds that place in the log (`recall.go`). Each of the primary's changes ends with a tag, two edits of the SOA record that show its own serial, and the replica reads
backwards to the last. The version was never published if it differs from the present zone at a name that has not been edited since, or if each change would alter it. Otherwise the whole log is replayed.

**Cost.** Without ZONEMD, each new version is one whole transfer for each replica. After a change by hand, the published serial is ahead of
the primary's until that catches up; no other byte differs. Such a version costs a replay of the changes since the last look, normally those of 30 s;
after a start, a reading of the log back to the last version, for at most 5 minutes. Each of the primary's changes has two more edits.
A version that version 5 published has no tag, so a primary that uses its serial again for another zone can be followed, under the next serial.

**Tests.** `TestBugAPrimaryThatReusedASerialIsNeverMatchedAgain` and `TestBugThePrimarysNextSerialIsSkippedAfterAChangeByHand`, which first
showed it with Knot, failed before and pass now. `TestTransfers` has a new case, and
`TestASerialIsRaisedOnlyForAVersionThatWasNeverPublished` is new.

**Attack.** The first fix judged by serials. A late replica then undid a change by hand that had kept the serial, and a version was lost for good after two recent changes by hand, just after
another version, or if the change came during its transfer. So the log is replayed instead. Four cases of `TestASerialIsRaisedOnlyForAVersionThatWasNeverPublished`, and
`TestAVersionThatLosesItsSerialOnTheWayIsPublishedAtTheNextTry`, failed before. So did `TestAVersionAfterAChangeByHandIsPublishedByAReplicaThatHasJustStarted`,
`TestAReplicaThatHasJustStartedRaisesOnlyAVersionThatWasNeverPublished` and `TestAVersionIsPublishedOnceTheLogCanBeRead`. `TestStepsCountOnlyIfTheDigestMatches` is new, for the ZONEMD rule.
A second reader played 20,000 random histories of versions, changes by hand and restarts, and no change by hand was undone. But a replica that failed to read a pruned log read it all again every 30 s, and refused the later versions too,
which it had published before this fix. It now keeps its sighting, and reads again only once the missing statement is there (`TestAPrunedLogIsReadOnceAndHoldsUpNoVersionAboveItsSerial`; since [F844](F844-a-primary-that-came-back-undid-a-change.md), the sighting counts only for serials above the one that was then published). The stand-in's real edits make the tests stricter.

**An outage of the primary.** Since [F560](F560-an-old-version-undid-a-confirmed-change.md) the tag is renewed, but that took an answer from the primary, so pruning could take the last one meanwhile. A replica that cannot reach the primary now copies the last tag from the log (`repeatTag`), which costs the same change every 500 statements.
It does not if a change has written out a serial since, for that may have been the next version, sent by hand. `TestAPrunedLogStillHasATagAfterAnOutageOfThePrimary` fails without the copy, and `TestAVersionThatWasSentByHandInAnOutageUndoesNoLaterChange` without that limit.
A tester showed that this was too narrow. The tag is now renewed whatever the primary offers ([F840](F840-the-tag-was-not-renewed-under-a-refused-version.md)), a replica that has stayed up uses it too ([F841](F841-a-replica-that-stayed-up-ignored-the-tag.md)), and a version that was sent by hand gets one ([F842](F842-a-version-sent-by-hand-had-no-tag.md)).

**No fix is possible for a log without a tag.** Take two logs with the same zone, of which the part that differs has been pruned. In one the primary's version was never published. In the other it was, by version 5 or by hand, and a later change by hand has altered it. A replica that starts sees the same in both,
and to publish would undo a confirmed change in the second. A serial in the replicated state would not tell them apart either: version 5 kept none, and nobody knows a zone that is sent by hand for the primary's while that is out of reach.
`TestAVersionAfterAChangeByHandIsPublishedFromAPrunedLog` is marked.

**What a tag cannot say.** A tag holds one serial, so it cannot say that 8 is published now and that a zone which may be the primary's 9 was sent before. To refuse 8 would hold up every version after any high serial by hand, and the log cannot tell the two apart.
To keep the zones that were sent in memory beyond a tag was tried: it protects no replica that restarts, and it dropped a good version that returned to such records (`TestAVersionMayReturnToTheRecordsOfOneThatWasSentByHand`). Tags that list those zones have not been tried.
`TestAVersionThatWasSentByHandIsNotPublishedAgainAfterAnOlderOne` and `TestAVersionThatWasSentByHandIsNotTakenForAnOlderOneWithItsRecords` are marked.
For the same reason, since [F850](F850-a-forced-version-was-published-again.md) no tag is renewed past a serial that was written by hand, and `TestAVersionAfterAZoneByHandIsPublishedFromAPrunedLog` is marked.

**Still open.** If a change by hand has taken the serial of the hidden primary's next version, and no replica can find the version before in its log, the new one is refused, and the log says `raise the serial`. Raise the primary's serial above the published one.
That takes a log with no recent tag, for as long as the log is kept or can be read in 5 minutes: the change by hand is from before the upgrade from version 5, or the replicas were not set to follow the primary, or a whole zone or an SOA record was sent by hand.
In the last case it also takes that every replica has since restarted, or for that long has lost the primary, or has seen it offer a serial above the published one.
And a version that you sent by hand can be published once more, which undoes the changes by hand since. That takes a primary that goes back before the replicas have noted that version, to an older one that was never published, or that has the same records, and then returns.
So after you send a version by hand, let the primary offer it for a minute before you make another change, or do not let it start from an older zone.
