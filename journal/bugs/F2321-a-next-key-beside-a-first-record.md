# F2321: a next key beside a fresh record signed twice

**Found by** a model that tried to break the fixes of F2001 to F2006.

**How it showed.** `witness.key.next`, which was in office, was put back beside what `keygen` had just made. The witness signed at once, and twice.

**Cause.** Only the first key was held against [the record](F2004-a-key-beside-anothers-record.md).

**Fix.** A record that has never been used takes on a next key only once the witness has caught up and found it not in office. Otherwise the witness sits out.

**Cost.** None.

**Test.** `TestANextKeyThatIsInOfficeBesideAFirstRecordSitsOut`.
