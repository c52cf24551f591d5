# F5360, F5370, F5374: a link at a hidden name spoke for a registrant's zone

**Found by** two models, one reviewing the gate's changes and one testing the guard's promises, before 0.9.0. No release had it.

**How it shows.** A registry signs an NSEC or NSEC3 record for a name below `bank.tld.`, and the gate passes it. A resolver gives it out with a neighbour's denial or referral. Unbound then says that `www.bank.tld.` does not exist (F5360), or takes it for unsigned and believes a forged address (F5370). BIND and Knot Resolver deny a signed domain's records by it (F5374). The owner's monitor is silent if no other record changes.

**Cause.** The fix of [F5072](F5072-a-chain-through-hidden-names-was-cut.md) let any hidden name have a link, with any types, since none of Halden's answers depends on them. But a validator keeps the link, and applies it to the names that it covers. The tests' oracle was loosened with the product, so the two agreed.

**Fix.** A hidden name may have a link only if it is a delegation, directly below an unsigned domain, and sorts after that domain's wildcard. The link must list NS, and at most DS beside it. `internal/dns/zone/nested.go` gives the reasons. The rule is part of verifying a zone, so a resolver with a whole copy holds back a forced version. A light resolver holds each NSEC record to it before it gives that out. It cannot tell whose hash an NSEC3 record has, so the guard takes those out of referrals. A refused link is not dropped, so `accept` never publishes a chain that Halden has cut.

**Tried and dropped.** On paper: to take every link that lists its owner's true types. The record of F5370 is just what PowerDNS makes for an unsigned delegation below a signed one. And a true delegation at `\000.bank.tld.` covers the wildcard, and so denies as much as F5360's record does.

**Cost.** F5075 is open again for the other hidden names that PowerDNS links, and a domain with a delegation below it cannot add a DS record there. When a domain gains or loses its last DS record, the names below it are read again. The index of hidden names no longer holds glue.

**Tests.** `TestNoLinkSpeaksForARegistrantsZone`, `TestNoDenialCarriesALinkThatSpeaksForARegistrantsZone`. The forger of `TestTheCheckOfADifferenceAgreesWithTheWholeCheck` now makes such links. Each zone that passes is also given to a model of a validator, which knows nothing of the rule and must conclude nothing of any registrant's names. The link that is still allowed was played with Unbound, BIND, Knot Resolver and PowerDNS Recursor, and each went on resolving a name that it covers.
