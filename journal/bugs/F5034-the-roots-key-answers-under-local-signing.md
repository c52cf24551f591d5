# F5034: the root's key answers for a signed domain under local signing

**Found by** a model testing the guard.

**How it shows.** The root's server adds `bank.tld MX`, signed with the root's key, to its answer about a bait. On the path to the domain's server, the attacker then gives the same record. Unbound passes it on with AD. Behind the guard it gets SERVFAIL.

**Cause.** Unbound validates the record as part of the root's reply, and does not check a cached record again. The zone's trust anchor has no say. Neither reply passes Halden.

**Still open.** These settings of Unbound 1.17.1 were each played once against the attack.

| setting | outcome |
| --- | --- |
| `harden-referral-path`, `harden-glue` and `harden-algo-downgrade` | the false answer |
| `neg-cache-size: 0`, `val-clean-additional`, `minimal-responses` and strict minimisation | the false answer |
| `stub-no-cache` for the zone | the false answer |
| `harden-unknown-additional` | this version does not have it |
| `rrset-cache-size: 0` | SERVFAIL. But the resolver then caches next to nothing, and by reasoning the attacker need only have his record be the last that it stored |

Only something that reads the root's replies can end it, which is the guard. Use that wherever it can run.

**Test.** `TestBugTheRootsKeyAnswersUnderLocalSigning` is expected to fail.
