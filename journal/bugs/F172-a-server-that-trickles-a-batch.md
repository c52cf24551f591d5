# F172: a server that trickles a batch holds a follower up

**How it showed.** The first server sends a payload of 10 MB at ten bytes a second. The follower asks the second, which has it at hand, only after 10.4 s.

**Cause.** A server had a payload to itself for as long as that takes at a megabyte a second, unless it fell silent. One byte is enough not to be silent.

**Fix.** No pace is taken on trust: the next server is asked after 1.25 s, whatever the size. Lest two downloads halve each other on a thin link, a latecomer has a trial of a second, from its first byte. It then stands back while the others deliver
at least half of what it did, and at most for a second a megabyte (`client/contest.go`). So a bad server costs a few seconds, and at most about twice the time that a good one needs, at the pace of its trial, which on a long path is below its best.

**Cost.** A payload that takes over 1.25 s costs a second of download from each further server: on a link that is full, half a second each.

**Tests.** `TestBugAServerThatTricklesKeepsTheFieldForABatch`, the first case, and `TestABatchTakesAboutAsLongAsFromTheFastestServer` failed before. The latter's cases with a shared link fail if nobody stands back.

**Attack.** A server that sent false batches quickly, one after another, kept a good one standing back. That now ends after one payload's bytes (`TestFalseBatchesKeepNobodyStandingBack`).
A second reader found that the trial included the time to connect. A good server whose first byte took 0.95 s then stood back for one that was 20 times slower, and 10 MB took 16 s (`TestATrialBeginsWithItsFirstByte`, which failed before).
