# A registrant's unfit record is set aside

**The problem.** Knot 3.2.6 loads and signs a DS record with a digest of the wrong length, and a CNAME record at a label that is an NSEC3 hash. No witness signs either, so one registrant stopped the zone, takedowns too
([F1274](bugs/F1274-a-short-digest-stops-the-zone.md), [F1042](bugs/F1042-two-valid-zones-are-still-refused.md)). Only the last option was built.

| option | what would happen |
| --- | --- |
| Let witnesses sign it | BIND refuses the whole zone for the DS record, and witnesses of all versions must agree on the form |
| Cosign it, and leave it out of the transfer | The DNS server holds a zone that nobody cosigned, as in [F1270](bugs/F1270-the-resolver-left-records-out.md) |
| Keep that name as it last was | Its signatures expire, and its NSEC record must still follow its neighbours |
| Drop it, and let a chain list a type that a name lacks | The gate and the resolvers no longer notice a DS record that was removed without the signer |
| **Publish it under its type plus 65,280** | DNS servers ignore it. The checks give it its type back, and verify the signer's signature and chain as ever |

A record gets its type back only if it is unfit, so nobody can hide a sound DS record in this way. A zone with no malformed record pays one comparison a version, and one for each name that is checked.

**What it costs.** Unbound 1.17 and BIND 9.18 answer SERVFAIL for that name's DS records, with NSEC and with NSEC3 and opt-out. That holds even if it has a sound DS record too, since the signature covers both.
`halden resolver` of version 6 holds such a zone back.

**Why only two kinds.** They are what a registrant can choose. Any other malformed record is the operator's own, and to leave it out of an unsigned zone could change an answer with no failure to show it.

**Beside ZONEMD** `halden resolver` checks the digest with the type given back, and the shipped file turns Unbound's own check off. Whoever else checks the digest refuses the zone until the record is corrected.
