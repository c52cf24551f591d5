# F400: slow readers keep every old version in memory

**How it showed.** A zone of 6 MB is replaced every 2 s, and a stranger asks for each snapshot, or each payload, and reads 80 kbit/s. After 80 s the node holds 244 or 221 MiB for it, and that grows for five minutes.

**Cause.** The fix of [F75](F75-readers-that-read-nothing.md) shared large answers, but bounded only the time for which each was held, and not how many were.

**Fix.** A payload is streamed from the ledger even before it is synced, so its reader holds none of it. The ledger estimates how much of its snapshots later ones have replaced, and a download breaks off once that has grown by four times
the zone and 64 MiB. So all readers together keep about that much, and none can cut off another.

**Cost.** While a zone of 100 MB takes 100 KB of changes a second, its snapshot must be read within 150 s. The estimate is 32 bytes for each byte of a payload; tiny edits all over a large zone replace about three times that.

**Tests.** `TestSlowReadersKeepFewOldVersionsInMemory` failed before.
