# F2496: the gate passed the zone's own DS record

**Found by** a model testing the clients.

**How it showed.** A DS record at the apex was published without force, and BIND then refused the exported file. So it did for an MD or MF record, and for a CDS record without a key.

**Cause.** The gate knew what BIND refuses in a transfer. From a file it refuses more.

**Fix.** Those records are refused unless forced. MD and MF pass in a whole zone, since transfers work, and a registrant must not stop a primary's zone.

**Cost.** None.

**Test.** `TestWhatBINDWouldNotLoadFromAnExportIsRefused`. The two tests that hold the gate against stock servers failed after this fix: one missed BIND's message for an obsolete type, and the other gave BIND no file. Both verdicts now count, for the gate and against it.
