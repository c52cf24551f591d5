# F5425: an SOA record above the zone let the registry answer for every domain

**Found by** the model that fixed [F5422](F5422-a-false-chain-made-a-signed-domain-unsigned.md), looking for ways round that fix.

**How it showed.** The registry added an SOA record at the root to the log of `tld.`. Behind a light resolver, Knot Resolver and PowerDNS then gave the registry's answer for a signed domain, with AD.

**Cause.** A light resolver takes the highest name with an SOA record for the apex, so `tld.` became a delegation. The guard took the registry's servers for that domain's, and let the registry's key sign all names in it.

**Fix.** The guard takes a cosigned referral only to a name below the zone's apex. Any other counts as a failure of the log.

The checks of F5422 and [F5423](F5423-a-spare-record-spoke-for-a-domain.md) also no longer trust the apex, since a resolver may still have the zone's keys from before. They hold at a name that has become the apex, and while the zone seems unsigned.

**Tests.** `TestNoOtherApexLetsTheRegistryAnswerForADomain`, `TestTheLogCannotReferToTheZonesOwnServers` and `TestNoChangeOfTheApexLetsASpareDSRecordOut`.
