# F5322: a whole copy on a thin link gives up a large change that is coming steadily

**Found by** a model testing the clients and the last hop.

**How it shows.** A change of 12 MB needs 48 s at 2 Mbit/s. The resolver cuts the download off after 42 s, does so again, and then fetches the whole zone. It serves the old zone for 189 s in all.

**Cause.** The deadline is 30 s and a second for each megabyte, whatever has come. So it is enough only from about 8 Mbit/s on.

**Fix.** The deadline counts only once some server has refused the payload. That is the case [for which it was chosen](F3890-a-resolver-gave-up-a-long-download.md): one server trickles an old payload, and another has pruned it but offers a sound head.
If none refuses, either another server wins the download, or all are as slow, and then the whole zone would come no faster. A download that stalls is ended as before.

**Cost.** A resolver whose only reachable server trickles waits for it, where it used to ask that same server for the whole zone.

**Test.** `TestATimeoutAllowsForAPayloadOnlyWhileItComes`. The story `a-resolver-on-a-thin-link-gives-up-a-large-change` showed it.

**Open, and not shown in CI.** If one of its servers has pruned the change, a resolver on a thin link still gives it up. And the wait for a lone server that trickles now has no bound but that on a stall.
