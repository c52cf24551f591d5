# F2921: replicas with old disks hand down a ballot that is outbid

**Found by** the author of the fix of [F2627](F2627-an-old-keeper-answers-before-its-sample.md), who played `TestOldDisksThatHaveReadTheListLeaveTheLeadAlone` at other seeds than its own. It has not been played with processes.

**How it showed.** Three replicas had grown to seven. The first three came back with their disks and their list from before, cut off from the other four, and one of them led. One of the four outbid it, and it stepped down.
About 0.4 s later one of its followers took over by hand-down, claimed above the leader of the four, and went on proposing. The story allows the three 2.5 s, and ends when they overstep that, so how long they keep the lead was not measured.
It failed at 19 of 60 seeds then, and at 3 of 20 at 0eaf791e. Those three all went this way.

**Cause.** A replica takes over by hand-down unless it has itself seen a higher ballot (`mayHandDown` in [`candidacy.go`](../../internal/protocol/authority/election/candidacy.go)), and this one had not.
A leader by hand-down then renews its claim. A minority's fresh claim would have waited until the log stood still.

**Test.** `TestBugOldDisksHandDownNoBallotThatIsOutbid` is expected to fail. It plays up to 100 seeds, until one does.

**Cost.** Nothing was changed.

**Ended.** Only the witnesses say whether the log moves. See [the entry](../a-head-rests-on-no-clock.md#who-stands). The paragraphs above describe the code and the tests before that.
