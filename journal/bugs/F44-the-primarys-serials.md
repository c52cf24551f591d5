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

**A tag that lists the zones that were sent by hand.** A tag held one serial, so it could not say that 8 is published now and that a zone which may be the primary's 9 was sent before. So 9 could be published once more, over later changes by hand, and since [F850](F850-a-forced-version-was-published-again.md) no tag was renewed past a serial that was written by hand.
To refuse every version up to such a serial would be simpler, but one forced zone with a high serial would then hold up all that follow. Now a tag holds all that a replica knows (`sighting.go`, `tagedits.go`):
the last version's serial and root, and the serial and root of each zone above it that was sent by hand. The roots come from the statements, so a replica that has just started knows as much as one that stayed up, nothing is replayed, and the tag is always renewed.
A version that has the records of a listed zone is refused if there is a change by hand to undo. If the zone is just as a version left it, there is none, and the version goes out.

That costs a third edit while a zone is listed, with about 80 bytes for each, and at most 256 of them. A version with the records of a listed zone is refused after a change by hand even if it is a new one, for nothing tells the two apart.
If another change follows a zone in its statement, and no replica can replay that, its root is not known, and that goes for every version up to its serial; likewise for the lowest beyond 256, and for the part of a log without a tag that was not read. A serial above the published one and that zone's ends each of these refusals.

`TestAVersionThatWasSentByHandIsNotPublishedAgainAfterAnOlderOne`, `TestAVersionThatWasSentByHandIsNotTakenForAnOlderOneWithItsRecords` and `TestAVersionAfterAZoneByHandIsPublishedFromAPrunedLog` were marked, and pass now.
`TestBugAVersionThatWasSentByHandIsPublishedAgain`, with Knot, `TestAVersionThatWasSentByHandStaysListedInAPrunedLog`, `TestATagAloneLetsNoVersionUndoAZoneByHand`, `TestAZoneThatSharesItsStatementMayBeAnyVersionUpToItsSerial` and `TestATagIsBoundedAndForgetsNoZone`
failed before, and so did some of the random histories of `TestNoVersionUndoesAChangeByHandTwice`. The work also showed [F860](F860-a-version-undid-a-zone-with-a-lower-serial.md), [F861](F861-a-zone-that-kept-its-serial-was-not-noted.md), [F862](F862-a-void-tag-counted-again.md) and [F863](F863-an-unsigned-version-after-a-signed-one.md).

**Serials that begin anew.** Once the published serial has been put back, and the primary has shown a zone that is published under the new serials, an old version can be told from a new one only by its root. A tag lists the last version, and up to 32 before it that the log still shows.
A tester's finds in that are [F864](F864-the-gate-refused-a-tag.md) to [F869](F869-a-signed-zone-had-no-recent-tag.md). But an old version without a root in the tag was taken for a new one, and undid confirmed changes by hand:
one that was pruned, was over 32 versions back, was the lowest in a full tag, or had been sent under a higher serial in a shared statement. Three things have ended that.

*A tag leaves nothing out* (`putback.go`, [`serial.go`](../../internal/dns/primary/serial.go)). For the versions that it cannot name, it lists one unknown zone with the highest serial that they may have had.
A version up to the serial of an old unknown zone is looked for in the log ([F961](F961-the-log-was-not-searched-for-an-old-version.md)). If that cannot tell, it is refused if it would undo a change by hand that the primary has not had too. So a primary is followed as ever until somebody changes the zone by hand.
Each tag also says how far its version is above all that it does not name, so that one version which is taken back leaves no doubt, even in a pruned log.

*A shared statement is replayed* (`replay.go`), from the zone that the replica last saw, or from the start of a log of up to 3,600 statements. The root goes into a tag at once. So a zone is unknown only if a replica that could not do that writes the next tag.

*In a log without a recent tag* (`sighting.go`, `tag.go`), a replica that starts reads on for 10 s beyond its 3,600 statements. What it cannot read may have had any serial up to the first that it can. And a replica that finds a put-back writes a tag at once, which says that it has no version ([F960](F960-the-first-tag-invented-a-version.md)).

The cost: while a tag has such an unknown zone above the primary's serial, and the log cannot tell, the version after each change by hand is refused, until you send it by hand or raise the serial, as the message says ([F962](F962-the-way-out-of-a-refusal-failed.md)).
After a long way back, as from a date to 1, that lasts. A shared statement with a zone costs a replay, normally of 30 s of changes, and one more change that alters nothing. The first version in a long log without a tag can be 10 s later.
A tag uses one more field of its records, in which 0 is the cautious value.

`TestAPrunedVersionUndoesNothingOnceSerialsHaveBegunAnew`, `TestAVersionBehindAFullTagUndoesNothingOnceSerialsHaveBegunAnew` and `TestARenumberedVersionInASharedStatementUndoesNothingOnceSerialsHaveBegunAnew` were marked, and pass now. The second also wants a new version 8 to be published, or in a pruned log a refusal that names the way out.
`TestAForgottenVersionUndoesNoChangeThatThePrimaryHasNotHad`, `TestARootThatTookAReplayIsKeptInTheLog`, `TestAPutBackInALogWithoutARecentTagIsNotUndone` and the random histories of `TestNoVersionUndoesAChangeByHandWhateverIsForgotten` failed before, and so did `TestNoVersionUndoesAChangeByHandHoweverItWasSent` without the exception that it had.
With Knot, a version 36 back and one from a shared statement were each published again before, and are refused now. The random histories showed that a first try held up the primary after a repair under the same serial: `TestAZoneThatIsRepairedUnderItsSerialHoldsUpNoNewSerials`.
`TestOneVersionThatIsTakenBackHoldsUpNoneInAPrunedLog` and `TestAnOldPutBackInALogWithoutATagHoldsUpNoVersion` limit the cost.

**Attack.** A tester found that this had brought two regressions (F960), that the ways out of its refusal failed (F962), and that a whole log still had the old versions which were taken for new ones (F961).
The tester also found the older tests of shared statements weaker, since a replay made their zones known: `oldBar` could lose `takenBack`, and `needsWhole` could lose `oldBar`, and no test failed. The tests in `unreplayed_test.go` play those histories where nobody can replay them, with the cost above, and fail for both.

**No fix is possible for two cases in a pruned log,** short of not following the primary. In both, a replica sees the same as if the version were new.
If the published zone is one that the primary has had, a pruned version looks like the primary's next. To refuse it is to refuse every version up to the old serial, and so to forbid to lower a serial. No tag of bounded size can hold every root. `TestAForgottenVersionDoesNotFollowThePrimarysOwnZone` is marked.
And if no replica followed the primary when the serial was put back, and the higher serials are pruned, nothing shows that there were any. To refuse then is to refuse every version of every primary that the replicas begin to follow in a pruned log, for no serial is known to be high enough. `TestAPutBackThatNoReplicaSawIsNotUndoneInAPrunedLog` is marked.
Both remain in a whole log too, for what is further back than a replica reads: in a minute for the first, and in 10 s for the second. That could be read, but at over 31 million statements a year a version would wait for it, and in the first case each one after a change by hand. `TestAPutBackBeyondWhatAReplicaReadsIsNotUndone` is marked.
The first also remains for a zone that shared its statement, if no replica could replay it.

**What stayed open with the tags.** If a change by hand has taken the serial of the hidden primary's next version, and the log has no recent tag, as after the upgrade from version 5 or when the replicas first follow the primary, that version may be refused with `raise the serial`. Raise the primary's serial above the published one.
And if you put the published serial back with `--serial keep`, and the primary later offers a version from before that, the replicas may publish it once more if they cannot find it in the log: it is pruned, is further back than they read in a minute, or you sent it by hand in one statement with another change. It then replaces only a zone that the primary has had itself, such as the one that you put back.
It can undo other changes by hand only if you put the serial back before the replicas kept tags, and the higher serials are pruned or far back in the log. So after you lower a serial, do not let the primary offer a zone with the old serials.

**The end.** The tags, the searches and their tests are gone, for [one rule](../the-highest-serial.md): a version is published only if its serial is higher than any before. A put-back is escrowed before it is taken, so it needs no log and no follower.
`TestSerials` and `TestRandomHistories` play versions, changes and zones by hand, orders, restarts and pruning; `TestARandomHistoryOfVersionsAndChangesByHand` has Knot and real replicas; and `TestTheHighestSerialOutlastsTheDisksOfAllTheReplicas` has the escrow.
An IXFR [is believed again](../believing-an-ixfr.md), so a serial that is used twice now gives a false zone until the next comparison.
