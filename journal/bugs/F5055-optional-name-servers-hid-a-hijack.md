# F5055: optional name servers hid a hijack

**Found by** a model testing the owner's tools.

**How it shows.** The owner marks an old and a new name server as optional. The registry swaps the old for the new, gives the old one a thief's address, and swaps back. No monitor raised an alert.

**Cause.** What a name rests on came from its present records. That is safe only while every change of those is reported, and `--expect` drops the expected ones.

**Fix.** What any listed NS, CNAME or DNAME record leads to is watched, whether the zone has that record or not. So is a wildcard that would apply once the optional records are gone. An edit of the file takes effect at once, and prints what is newly watched.

**Cost.** The owner also hears of changes to an optional server that is not in use.

**Tests.** `TestAnOptionalNameServerIsWatchedWhileItIsAway`, `TestAnEditedFileOfExpectedRecordsAddsWhatThoseLeadTo`, and the seeded property test `TestNoOptionalRecordHidesAChangeOfAnAnswer`.
