# F190: a refused change was published after old disks had lost its refusal

**How it showed.** Two replicas refused a change and went back to older disks. The third had been away with a copy, and published that. Or the old disk itself still held the change, from a term
in which it had been taken and never committed: a whole zone's difference was then made to another zone. The write storms met both.

**Cause.** A refusal rested on the replicas' disks alone, as a confirmation once did. A replica that was away while the others were in doubt never moved its horizon. And what waited in an old log was published behind the adopted statements, without being judged again.

**Fix.** A refusal is told only once a later statement is published, so a log that has lost it must adopt that statement. Every adoption drops the backlog, and moves the horizon of each replica that applies it (`authority/refusals.go`, `adopt.go`).
A later storm had the client send one more copy after the adoption, while the refusal was still on its way to it. So each copy now counts as sent with the oldest that is unanswered, up to 5 s back.

**Cost.** A refusal takes a second or two, where it took one commit, and in an outage the answer is "not known". Changes that wait during an adoption are sent again.

**Tests.** `TestARefusalOutlastsTheDisksThatHeldIt` and `TestAnOldDiskDoesNotBringBackAChangeThatWasRefusedSince` fail without the fix, and `TestACopyCountsAsSentWithTheOldestThatIsUnanswered` without its last part.

**Attack.** A second reader found that changes which waited through an outage and a restart of all were still published, and that a long outage delays a refusal further: F290.
