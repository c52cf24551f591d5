# F30: the authority could hijack a name unseen by the monitor

**How it showed.** The authority added an SOA record at `nl.`, replaced its NS and DS records, and removed the SOA record. The monitor of
`example.nl` said nothing. A passing TXT record hid a wildcard's change alike.

**Cause.** The walk up from a name ended at any SOA record, and at any name with records, but neither was watched. A search for siblings found four more:
a name with only descendants also hides a wildcard; of an alias's target only the addresses were watched; nothing was watched below the target
of a DNAME record; and the walk stopped without a word after 1,000 names.

**Fix.** Whatever can take a record off the list of dependencies is itself on it: the coming and going of an SOA record at or above a name, and of any
name that can hide a wildcard. Only the highest SOA record is the apex. An alias's target is watched whole, and a DNAME's with all below it. The only bound left
is 32 DNAME records in a row, where resolvers follow about a dozen.

**Cost.** More is reported for names that rest on aliases or wildcards. A statement that changes a dependency costs one look at all names of the zone; others now cost none.

**Tests.** `TestBugMonitorIsBlindedByAPassingSOA` and `TestBugMonitorIsBlindedByAPassingRecord`, the first cases, failed before and pass now.
`TestEveryChangeOfAnAnswerIsReported` draws statements that witnesses would sign, and demands a report whenever a plain resolver, written apart from the
monitor, gives another answer. Without the fix it fails at its second seed. It runs 100 seeds, and passed 400.

**Attack.** A second reader found no change that goes unreported, by reading. But a chain of DNAME records below a watched name had no bound, and each link cost a look at all names before
anything was reported. It now ends after 32 links (`TestAChainOfDNAMERecordsIsFollowedOnlySoFar`, which failed before).
