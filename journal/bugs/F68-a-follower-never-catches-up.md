# F68: with honest servers, a follower on a thin link never caught up

**How it showed.** At 8 Mbit/s with three servers it had none of 200 statements after ten minutes. `halden follow` never passed a payload that took longer than `--max-age`.

**Cause.** Fixed deadlines cut off answers that were still coming, and each retry began again. The monitor's two minutes for a statement did the same.

**Fix.** A try ends only for lack of progress: less than 64 KiB in 10 s, or in a minute for a payload or a snapshot. `halden follow` complains while it waits, and cancels nothing. The monitor uses
`Follower.Patience`, which stops asking but cuts nothing off. Since a liar can now keep a try alive, servers that have failed are asked again for as long as it does.

**Cost.** With no good server, one that trickles delays the error: by 80 s a try for a lookup, and by far more for a snapshot. On a thin link all servers are still asked and share it, so three take up to three times as long as one.

**Tests.** `TestBugFollowerNeverCatchesUpOnAThinLink` and `TestBugFollowNeverGetsPastAPayloadThatOutlastsMaxAge`, the first cases, failed before and pass now.
`TestATrickleDoesNotKeepAGoodServerOut` and `TestAFollowersPatienceEnds` hold the rest.

**Attack.** A second reader looked for a way in which a trickling server keeps a good one from winning a race, by reading, and found none.
