# F1060: a valid transfer was refused, for its TSIG or for one record

**How it showed.** OpenDNSSEC could not be followed once its zone took over two messages. And one HTTPS record with an IPv4-mapped address, which BIND serves, stopped the whole zone with `the transfer broke off`.

**Cause.** The DNS library wants a TSIG record on every message, where RFC 8945 allows 99 without one between two. It also decodes every record of a message before it checks the signature.

**Fix.** We read the messages and check their signatures ourselves, and take a record's data as bytes. Only the gate judges its form. An RRset with two TTLs gets the lower.

**Cost.** About 270 lines of our own that read outside bytes, under `FuzzAssemble`.

**Tests.** `TestTransfers`, `TestBugARecordOfThePrimaryIsAlteredOnItsWay` and, with Knot, BIND and NSD, `TestEachStockPrimaryIsFollowedByIXFR`.
