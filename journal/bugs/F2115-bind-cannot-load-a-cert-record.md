# F2115: BIND could not load an export with some CERT records

**Found by.** A model that tested Halden against stock DNS servers.

**How it showed.** `halden export` wrote algorithms such as `RSASHA1-NSEC3-SHA1`, and BIND refused the file.

**Cause.** The spelling was checked with Halden's parser, which knows more names than BIND's.

**Fix.** The algorithm is written as a number.

**Test.** `TestACERTRecordNamesItsAlgorithmByNumber`.
