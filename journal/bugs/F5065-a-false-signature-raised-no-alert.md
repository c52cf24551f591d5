# F5065: a false signature took a domain down without an alert

**Found by** a model testing the owner's tools.

**How it shows.** The only signature of a domain's DS records is replaced by random bytes. Validators refuse the domain, and no monitor reports a change.

**Cause.** Any RRSIG record of that type counted as a renewal.

**Fix.** When a watched RRset or its signatures change, the monitor checks them against the apex's keys and the statement's time. Records that were signed, and that a stock validator would now refuse, are reported. That includes the DS records of the domains that a name rests on. When the apex loses a key, all watched signatures are checked.

**Cost.** One check of a signature for each renewed RRset of a watched name, on all processors, before that statement's alerts.

**The rest** has its own page: [a signature that is left to expire](F5463-a-signature-expires-unreported.md) raises no alert.

**What failed.** To report every new signature that has expired raised 500 alerts for a replay of an old root zone. One expired signature in place of another is now no loss.

**Tests.** `TestASignatureThatValidatorsRefuseIsALostOne`.
