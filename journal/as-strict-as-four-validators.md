# As strict as the strictest of four validators

**The problem.** The gate's limits came from reading about one validator at a time. It allowed signatures to begin an hour ahead, as Unbound does, and two keys to share a tag. A real BIND failed for every name of both zones (F3009 and F3010), while the status said that all was well.

**How we found the rest.** `TestTheStockValidatorsTakeAllThatTheGatePasses` signs some thirty small zones, on both sides of each suspected limit. It asks Unbound 1.17.1, BIND 9.18.49, Knot Resolver 5.6.0 and PowerDNS Recursor 4.8.8, all from Debian 12, for a record and a denial of each. All must set AD for every zone that the gate passes. That takes about a second. Its first run found three more kinds of zone that the gate passed.

| zone | Unbound | BIND | Knot Resolver | PowerDNS Recursor |
| --- | --- | --- | --- | --- |
| signatures begin in 45 minutes | | SERVFAIL | SERVFAIL | SERVFAIL |
| two keys of one tag, and one of them signs | | SERVFAIL, for one of the two | | |
| a signature that has expired or has yet to begin, beside a current one | SERVFAIL with nine | SERVFAIL, if it comes first | | |
| two signatures by keys that the zone lacks, before a good one | | | | SERVFAIL |
| NSEC3 with 51 iterations, or 50 and a salt of 45 bytes, or 10 and one of 255 | | | denials lose AD | |

All four take ten good signatures, one signature by an unknown key, and untimely signatures of the DNSKEY records beside a current one.

**Options.**

| | |
| --- | --- |
| Refuse every such zone as one that does not verify | A registry with 100 iterations would be stuck at its upgrade, and resolvers, which share that check, would hold its zone back. Only signatures by unknown keys are judged so, since removing a key makes them at names that do not change |
| Refuse only a version that brings the fault | Chosen for tags, NSEC3 and untimely signatures |
| Refuse twins only once one of them signs | All four validators take idle twins. But the operator would learn of it a TTL later, in the middle of the rollover |
| Hold a version until its signatures begin | It needs a timer, and stops the changes behind it. A replica asks its primary again after 1 to 30 s, so a clock that is seconds ahead costs only seconds |

**A wrong guess.** We took an expired signature beside a current one for harmless, and the tables of dates were built on that.

**What is left.** The test's zones are all in Ed25519, so it says nothing of the limits on RSA keys.
