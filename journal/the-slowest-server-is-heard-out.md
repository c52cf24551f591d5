# The slowest server is heard out

**The problem.** One honest server is to be enough. But a valid answer can be second best: a head over 10 s old, a run that ends early, a certificate that lacks signers. Such an answer won after a firm second, and the rest were cancelled. So the honest server counted only if it was near ([F2044](bugs/F2044-a-stale-server-wins-by-being-quick.md), [F2045](bugs/F2045-short-runs-hold-a-follower-back.md), [F2046](bugs/F2046-an-archive-keeps-first-certificates.md)).

**The rule.** A second-best answer wins only once every other server has had its say: it has answered, has failed three times over a second, or has sent next to nothing for 10 s. Meanwhile the second-best server is asked again each second, since it may be the honest one, and catch up. A best answer still wins at once, so a log that moves costs no more than before.

| option | why not, or why |
| --- | --- |
| A longer firm limit | It moves the bug, and no limit fits a run of 16 MB on a thin link |
| Return after a second, and let the late answer raise the mark | The first call is still wrong, and `halden lookup` or an idle light resolver makes only first calls |
| Always wait for all | While the log stands still, one server that hangs would cost each call 10 s. A light resolver, which has 4 s, would answer nothing |
| **Wait for all, but remember who had nothing better** | Chosen |

Only the last was built. A server that was heard out in vain has an *excuse*: for 10 s if it answered, and 20 s if it failed. It then gets the old second. One race at a time goes on after its caller has gone. That renews the excuses, or raises the mark if the server has something after all. In virtual time, with a stopped log and a server that hangs, the first call takes 10 s and each of the next 199 at most 1 s.

**What failed.** At first a server was waited for as long as its bytes kept coming. One that trickles zeros then held a call for 64 s, which an existing test caught. For heads the caller now waits 10 s at most, unless a later handover has been shown, and the rest is heard without it.

**What it does not give.** A server counts if it answers within 10 s. One that had failed in the last 20 s, and is back, and needs over a second, counts from its first answer on.
