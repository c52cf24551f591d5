# F3006 and F3007: a name meant another domain, or was "proved absent" from another zone

**Found by** models that used the commands as a registry and a certificate authority would.

**How it showed.** `remove GROẞ.TLD.` removed `gross.tld.`. And `halden lookup bank.example.`, asked of the log of `tld.`, said "proved absent", just as after a takedown.

**Cause.** With Go 1.26, the IDNA library has the tables of Unicode 15.0, and since 15.1 a capital sharp s is mapped to the small one. Only the commands mapped Unicode at all: the read API and `snapshot.ParseName` took its bytes for the name. And a lookup proves what the snapshot holds, and nobody asked whose snapshot that was.

**Fix.** `snapshot.ParseName` maps Unicode for everyone. We ran every code point through the library's tables of Unicode 15.0 and of 17.0, between Latin letters and between Hebrew ones. The capital sharp s is the only one that the old tables take and map otherwise. They refuse 10,585 that the new ones take, and such a name must be written with `xn--`.

At its first absent name, the client asks for a proof of the zone's SOA record, and remembers its owner. `Lookup` returns an `OutsideError` for a name that is not at or below that. `halden history`, the monitor and the status page use the same rule.

**Cost.** One more request in a client's life. A log without an SOA record has no outside, and costs that request at each absent name.

**Second fix.** No proof shows that a log has no SOA record, so a client all of whose servers hid it still said "absent". If no server shows one, `Lookup` now reads the whole snapshot, up to 16 MiB, and fails if it cannot.
That costs nothing in a log with an SOA record and one honest server. A log without one pays a download for an absent name after each change, and above 16 MiB it proves no name absent. `TestAServerThatHidesTheSOARecordProvesNoOutsideNameAbsent` shows it.

**Tests.** `TestANameMeansWhatItDoesToABrowser`, `TestNothingIsProvedOfANameOutsideTheZone`, `TestANameOutsideTheZoneHasNoHistory` and `TestANameBesideTheZoneIsNotAllWell`.
