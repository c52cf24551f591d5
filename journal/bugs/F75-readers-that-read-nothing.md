# F75: strangers who read nothing shut others out of large answers

**How it showed.** With 40 connections to a witness, or 500 to a replica, that asked for a snapshot and read nothing, 14 and 20 of 40 honest
requests were refused.

**Cause.** A turn at a large answer was kept for 10 s and more, whatever its reader did, and turns went in order of arrival.

**Fix.** Each turn is charged to an address, and the addresses that wait take turns. While anyone waits, a reader loses its turn if 64 KiB
take it half a second. While another address waits, one that holds over half of the turns loses the surplus after 2.5 s. On Linux the kernel
keeps only 64 KiB unsent for a connection, so that the pace of a write is that of its reader.

**Cost.** While all turns are taken, an honest reader on a poor link can be cut off, and must ask again. A stranger with as many addresses
as there are turns, who really reads 250 kB a second at each, can still hold them: that is a flood.

**Tests.** `TestBugReadersThatReadNothingShutOutOthers`, which first showed it, failed before and passes now.
`TestOneAddressCannotHoldEveryTurn` and `TestASlowReaderKeepsATurnThatNobodyWants` are new.

**Attack.** The first case still worked from many addresses, and one subscriber has thousands of IPv6 networks of 64 bits. Those that share 48 bits now count as one (`TestOneSubscriberIsOneAddress`, which fails without that). `TestManyAddressesThatReadNothingShutNobodyOut` is expected to fail: a reader cannot be told from a stranger before it has had its turn.
The first case took 30 s of real time. It now runs in virtual time over pipes, with the same numbers, and without the fix 38 and 40 of the 40 are refused.

**Still open.** A stranger with a few dozen addresses can keep others from a witness's large answers, such as snapshots, and with a few hundred from a replica's. Small answers and signing go on. Ask another server, or put a cache in front.
