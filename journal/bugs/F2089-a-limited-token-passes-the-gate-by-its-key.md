# F2089: a token for some names passes the gate by its key

**Found by** a model testing the authority, and a model testing the clients.

**How it showed.** Under the key `zone from ROOT` such a token published a DNAME record for which Knot refuses the whole zone.

**Cause.** The gate gave the exemptions of a whole zone to any change that named a base.

**Fix.** They are only for a sender who may edit every name. The base still binds any sender.

**Cost.** None.

**Test.** `TestATokenForSomeNamesGainsNothingByNamingABase`.
