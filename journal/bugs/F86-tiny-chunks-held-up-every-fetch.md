# F86: with 500 liars asking, 2,000 bytes from a witness took 9 s

**How it showed.** 500 liars each asked for 16 copies of a chunk of one byte, once a second.

**Cause.** Chunks were served first come, first served, and each was charged as 8 KiB.

**Fix.** Peers take turns, a chunk each, and a chunk is charged what it takes of the link, and at least one packet.

**Cost.** None. If 500 liars ask for full chunks, a turn comes round every 0.6 s.

**Tests.** `TestBugTinyChunksHoldUpEveryFetch`, the first case, failed before and passes now.

**Attack.** A quarter of 100 witnesses kept asking every replica for chunks, or for long parts, while most witnesses restarted in the middle of a batch. The batch and the log took no longer than without.
