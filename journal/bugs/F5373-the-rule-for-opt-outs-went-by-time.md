# F5373, F5375: the guard's rule for opt-outs went by time alone

**Found by** a model testing the fix of [F5422](F5422-a-false-chain-made-a-signed-domain-unsigned.md). No release had it.

**How it showed.** When the last signed domain below `town.tld` turned DNSSEC off, the guard refused the now true opt-out for a day, and all domains below failed (F5373).
And it held a signed domain back for only 5 s after a false opt-out. PowerDNS goes by a denial until it has answered its client, so aliases that took 5.5 s got it a forged address (F5375).

**Cause.** The guard remembered when it had seen each side, and never asked the log whether that still held.

**Fix.** It keeps the signed domains' names, and passes an opt-out once the log has a DS record for none of them. It holds a signed domain back for a minute after an opt-out, and then for as long as the log still opts out.

**Cost.** The first signed domain below an opted-out name can fail for a minute. If more than 16 signed domains below one name were asked for, and all go within a day, the rest fail until that day has passed.

**Test.** `TestTheResolverGetsASignedDomainOrAnOptOutAboveIt`.
