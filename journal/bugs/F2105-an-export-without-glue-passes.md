# F2105: an export without any glue passed

**Found by.** A model that ran a registry behind live signers.

**How it showed.** 1,000 delegations used the servers of ten hosters in the zone. A version without a single address was published.

**Cause.** The rule counted only delegations with servers below their own names.

**Fix.** It counts every delegation whose servers a resolver could find before, and cannot afterwards. [A sample](../judging-as-a-validator-would.md) says whether the zone must be read for that.

**Cost.** A change that removes a name's last address reads about 160 delegations. A hoster with over a tenth of the zone stops it by removing all its glue, until the operator forces that.

**Test.** `TestCustomersCountWhenTheirHostersLoseTheirGlue` and `TestAServersAddressDoesNotGoBeforeItsCustomersHaveMoved`.
