# F5526: after a power cut of all replicas in a re-signing, changes miss five statements

**Found by** [real power cuts on separate machines](../release-0-8-on-separate-machines.md#the-run-that-failed-last-time).

**How it shows.** All replicas lose power just as a re-signing is due. Statements then come every second, but five of them lack the waiting small changes, so 2 ticks of 71 were late. Before 0.7.1, no re-signing came out between such cuts, and 116 of 124 were late.

**Cause.** Not known. Each cut also delays a large version, since a restarted replica transfers and examines it again.

**Open, and not shown in CI.** It was seen in one run, which needs separate machines.
