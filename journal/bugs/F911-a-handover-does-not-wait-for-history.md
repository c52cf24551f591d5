# F911: a handover does not wait until the newcomers have the log's history

**How it showed.** In the run of [F910](F910-full-certificates-went-with-the-retired-witnesses.md), half of the first certificates could not be had either, and in a longer log four fifths. The disks of the retired witnesses still had them, but no node that ran did.

**Cause.** A newcomer is ready once it has the head. It fetches what came before in the background, at some 16 certificates a second.

**Fix.** With its hellos a witness says whether it has limits, and what it has yet to fetch (`Archive`). If a witness without limits is to leave, the handover waits while the next roster fetches (`directory/inheritance.go`).
It goes on once more have the history than can lie, or more than leave with it. Newcomers can now fetch it from the witnesses in office, too ([F913](F913-a-newcomer-can-ask-only-the-replicas.md)).

Nothing holds it up for good. Witnesses with limits are not waited for, nor is one that has got no further in ten minutes. Once anybody has the history, it takes more than a quarter who are fetching to keep it waiting, so liars alone cannot.
Where no honest newcomer keeps everything they can, for a second for each statement of the log; that begins anew at a replica that restarts. And it goes on once the roster in office has been failing for ten minutes. Time in which the log stands still, or the next roster is not ready, does not count.

**Cost.** A handover in which too few with the history stay comes three to five weeks later for each year of the log, and later still if the log is busy. `halden roster proposal` names those for whom it waits. One in which over a quarter stay, and have it, is as before.
A witness of the next roster that is down can cost ten minutes. So can ticks that are faster than the fetching. A newcomer, or a witness with old holes or limits, sends one more small datagram with each hello.

**Tests.** `TestHistoryOutlastsAHandoverInWhichNobodyStays` and `TestAHandoverWaitsForTheOnlyNewcomerThatKeepsEverything` fail without the fix. The first was the marked test, which withheld the oldest certificates until after the handover; it now lets them through slowly.
`TestHowLongAHandoverWaitsForHistory` has 23 cases of liars, limits and outages. `TestBugHistoryOutlastsTheHandoverOfAFailingRoster` is marked as expected to fail.

With real processes, four newcomers fetched 2,500 statements that only the retiring witnesses had, at 10 certificates a second, and the handover came after that.

**Attack.** A tester found three faults in that fix, with real processes.

1. One lost `Archive` ended the wait: the replica paired a new hello with what an empty ledger had said, or took the silence for an earlier build's. An `Archive` now names the boot and serial of its hello, and counts for no later one (`directory/archive.go`).
   Silence is believed only after six hellos in a row. Until then the handover waits, for ten minutes at most, and the leader asks those that stay for hellos. That can cost some six seconds after a restart, or fifteen for a newcomer of an earlier build, and makes the datagram 12 bytes longer.
2. A restart counted as progress, so ordinary restarts kept a handover waiting for history that nobody had. Now only missing less than before counts. Nor does filling the holes that the restart left, unless there are over 600.
   The tester's run still had no handover after 903 s, because a ledger that starts names again all the holes that it has filled since it was last saved, until it has looked. So they are now counted a minute later.
3. With witnesses of the last release in office, newcomers fetched 2.8 certificates a second and at times 0.15, against 17. Those do not serve newcomers. That is not made faster: the guide gives the figure, says to upgrade first, and how to go on in an emergency.

The table has 12 more cases, of lost and stale archives and of restarts. `TestOnlyTheNewcomersOfAnApprovedRosterAreGuests` passed without the check in `Witness.Receive`, and now sends a guest's gossip through that.
The tester also saw that one liar can end the wait for a lone honest keeper. A replica cannot tell that from one honest keeper beside a liar that never ends, which would then hold a handover for as long as the log is old. `TestBugALiarDoesNotEndTheWaitForTheOnlyHonestKeeper` is marked as expected to fail.
Another tester had the leaving keeper return from an outage. It then missed more than the newcomer, which so counted as having all that could be had, though it lacked the oldest. The first holes are now compared too, and the table has that case. A third restarted the leaver, or gave everybody the same first hole. So a leaver's count is believed only once its hellos have given the same for a minute; a fourth tester showed that time in which it is down must not count. The case of the same first hole was not confirmed with real processes, since the script failed in its setup.

**Not done.** To wait under a failing roster too: one more loss would stop the log for good, whereas the history is lost only if every replica's copy is. To have retired witnesses go on serving newcomers: that helps only for as long as somebody runs them.

**What was left.** Time-outs and the witnesses' own word decided. A failing roster, newcomers with limits, one that got no further, or a single liar ended the wait, and the history could go with the retired witnesses.

**Second fix.** All of the above is deleted. A handover needs a replica that has the whole history and no limits, or the order `halden roster abandon-history`. [Who keeps the history](../who-keeps-the-history.md) has the reasons, the cost and the tests.
A plainer wait for the newcomers, with no time-out, has since been added to that: [F1200](F1200-the-replicas-had-the-only-copy.md).
