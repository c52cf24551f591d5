# F5061: `verify` said that the registry had signed a made-up record

**Found by** a model testing the owner's tools.

**How it shows.** An accuser adds a DS record with a digest of the wrong length to a true signed reply. `halden verify` lists that record, and says that the zone's key has signed the served records. It said the same if the true records were only moved out of the answer section, and so counted as missing.

**Cause.** The signature was checked over the records that the DNS library could decode, and the difference was made of others.

**Fix.** The signature is checked over exactly the records that the difference calls served, on their wire form, by the code that resolvers use. A set that is empty or has a malformed record is not signed. It costs nothing.

**Tests.** `TestASetIsSignedOnlyAsItIsSaidToBeServed`.
