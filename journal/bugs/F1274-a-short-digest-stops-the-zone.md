# F1274: a registrant's record that BIND refuses stops the zone

**Still open.** A primary sends a DS record whose digest is too short for its type. The gate refuses the version, and every later one until the record is removed, so no other name changes meanwhile. There is an alarm, and the replica's log names the record.

**Why it is not fixed.** To publish the record makes BIND refuse the whole zone. To drop it breaks the signature of its RRset, and the chain that lists its type. Only the signer can leave it out.

**Test.** `TestBugARegistrantsShortDigestStopsTheZone`.
