# F5065: a false signature took a domain down without an alert

**Found by** a model testing the owner's tools.

**How it shows.** The only signature of a domain's DS records is replaced by random bytes. Validators refuse the domain, and no monitor reports a change.

**Cause.** Any RRSIG record of that type counted as a renewal.

**Fix.** When a watched RRset or its signatures change, the monitor checks them against the apex's keys and the statement's time. Records that were signed, and that a stock validator would now refuse, are reported. That includes the DS records of the domains that a name rests on.

**Cost.** One check of a signature for each renewed RRset of a watched name, on all processors, before that statement's alerts.

**Still open.** A signature that is left to expire, or whose key is taken from the apex, is no edit of the name, and raises no `change`.

**Tests.** `TestASignatureThatValidatorsRefuseIsALostOne`.
