# F807: a damaged `identity` blamed another log

**How it showed.** A tester flipped a bit of that file. The node stopped with `the data folder belongs to "authority" of log "halden.examphe/root" …: choose another folder`. An operator who did so would give up a sound folder.

**Cause.** The file has no checksum, and only text that could not be parsed counted as damage.

**Fix.** Every refusal names the file and the cure. The node still stops: `witness w1` and `witness w3` differ by one bit, so it cannot tell damage from another's folder, and earlier releases would refuse a file with a checksum.

**Cost.** None.

**Tests.** `TestEveryFlippedBitOfTheIdentityNamesTheFileAndTheCure` fails without the fix.
