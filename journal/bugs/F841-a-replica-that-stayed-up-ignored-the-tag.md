# F841: replicas that stayed up through an outage of the primary never published its next version

**How it showed.** A tester of [F44](F44-the-primarys-serials.md)'s fix stopped Knot for longer than the log was kept, and made a change by hand. The tag was renewed, but Knot's next version was refused with `raise the serial`. A replica that restarted published it.

**Cause.** A running replica judged only by a replay from where it had last seen the primary, and that place was pruned. With a whole log, the replay of a long outage could likewise outlast its 5 minutes.

**Fix** ([`serial.go`](../../internal/dns/primary/serial.go)). If no change has written out a serial since the last tag, the tag decides, for a replay could say nothing else. Otherwise the replica replays, and if a statement is missing it reads backwards, like one that has just started.

**Cost.** None.

**Tests.** `TestAReplicaThatStaysUpThroughAnOutagePublishesTheNextVersion` and `TestAnOutageIsNotReplayed` failed before and pass now. The third case of the former holds the limit: a version that was sent by hand undoes no later change.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestStoriesThatFailed` plays this story as `F841`.
