# F3875: anyone could prove a private name absent

**Found by** [the second independent test of the private log](../testing-the-private-log.md#the-second-attempt). No release has it.

**How it shows.** Anyone asks a server of an honest private log for `bank.test.` as it is, and puts the answer in a file of proof. `halden verify` calls the proof valid, and says that the name has no records.
With a second apex, the registry could do the same in a proof that has passes.

**Cause.** `verify` knew a private log only by its apex, which a proof need not show. It also took a private zone's word for names outside that zone.

**Tests.** `TestNoProofCallsAPrivateNameAbsentWithoutItsPass`, `TestAPublicLogProvesANameAbsent`.

**Fix.** Without passes, a name is absent only if the file shows records that no private log has. A public log's proof of an absent name therefore includes the apex. With passes, only names in the opened zone are shown.
