# F410: bytes of a payload passed for records of history

**How it showed.** A name was given data that reads as records, and the disk then damaged that payload. When a replica pruned the segment, it ran out of memory, as it would have at every start.
With other data, its trail lost a hash.

**Cause.** The fix of [F120](F120-a-full-disk-cannot-be-pruned.md) looked for records at every byte after damage, or after a hole that a power cut had left half made, and believed any with a right checksum.

**Fix.** After damage, a segment is read on only from a place to which the index or the saved state refers (`salvage` in `ledger/thin.go`). If the index cannot be read, the segment waits.

**Cost.** A look at the index for each possible header in the damaged bytes. No format changes.

**Tests.** `TestAPayloadCannotPassForRecords` fails without the fix. `TestASecondThinningFindsWhatTheFirstHasLeft` fails if the saved state's places, or a failed read of the index, are ignored.
