# F2037: a monitor with a damaged place said that all was well

**Found by** a model testing the clients.

**How it showed.** One bit turned in the number in a whole monitor's place. It said "checked up to statement 90" at a head of 13, and exited with 0 through a hijack. `halden follow` waited in silence likewise.

**Cause.** Only the snapshot had a checksum, and only the next statement checked the checkpoint. A place at or past the head has no next statement.

**Fix.** The whole file is sealed ([F2036](F2036-an-added-name-is-stored-without-its-records.md)). `Follower.CheckPlace` refuses a place that is past the head or contradicts the mark. The monitor calls it in each pass, and a follower from `Resume` before its first statement.

**Cost.** A place past the mark takes one more request.

**Tests.** `TestADamagedPlaceIsRefused`, `TestAPlaceIsHeldAgainstTheLog` and `TestAPlacePastTheLogIsRefused`, which all failed before.
