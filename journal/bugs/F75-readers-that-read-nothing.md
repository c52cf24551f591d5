# F75: strangers who read nothing shut others out of large answers

**How it showed.** With 40 connections to a witness, or 500 to a replica, that asked for a snapshot and read nothing, 14 and 20 of 40 honest
requests were refused.

**Cause.** Large answers were held whole in memory, so only 2 readers of a witness, or 32 of a replica, could have one at a time. A turn was kept while its reader did nothing.

**Fix.** There are no turns any more, for a reader now holds 128 to 256 KiB whatever it asks for. Snapshots, payloads and runs of entries are streamed. Rosters and evidence are held once for
all their readers. A streamed payload is hashed on the way, and breaks off before its end if the disk has damaged it. A reader is cut off if 64 KiB take it 10 s. On Linux the kernel keeps only 64 KiB unsent for a connection.

**Tried.** To charge turns to addresses, and take them from readers that stalled for half a second. That still failed with a few dozen addresses: a reader cannot be told from a stranger before it has had its turn.

**Cost.** The first reader of a damaged payload gets an answer that breaks off, and not 503. Many large answers at once share the node's link, and each of a payload's readers hashes it.
A reader of a snapshot is cut off once the zone's changes have replaced about four times its size and 64 MiB. What is left is [the limit on all connections](../../docs/threat-model.md), which any request counts against.

**Tests.** `TestBugReadersThatReadNothingShutOutOthers`, the first case, and `TestManyAddressesThatReadNothingShutNobodyOut`, which also measures the memory, failed before and pass now.
`TestStreamedAnswersAreWhole`, `TestAPayloadThatIsDamagedOnTheDiskBreaksOff` and `TestOnlyAReaderThatStallsIsCutOff` are new.

**Attack.** A second reader found that without turns a stranger could draw more than before: [F400](F400-slow-readers-keep-old-versions.md) and [F401](F401-readers-that-hang-up-delay-all.md).
The three deleted tests were of the turns themselves. The rewritten fourth was laxer, for its strangers ask only once and the log stands still; the tests of those two bugs make that good.
`TestAReaderThatHangsUpPaysForWhatWasRead` took for granted what was read. It now counts the bytes at the disk, against the same limit, and fails if a write is not paid for.
