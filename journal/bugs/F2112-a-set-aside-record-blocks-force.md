# F2112: one set-aside record made `submit --zone --force` fail

**Found by.** A model that ran a registry behind live signers.

**How it showed.** The signer's file had a registrant's short DS digest, so a meant purge could not be forced.

**Cause.** The reader of zone files rejected the record before it could be set aside.

**Fix.** `halden submit` sets it aside if the zone is signed or the change is forced. In other files it is still a mistake, named by its line.

**Test.** `TestASavedVersionLoadsWithItsUnfitRecord`.
