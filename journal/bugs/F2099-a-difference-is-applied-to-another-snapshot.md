# F2099: a difference is applied to another snapshot

**Found by** a model checking a record of clients' requests.

**How it showed.** A large change under `zone from ROOT` had its 202, and a small change to another name was published before it.

**Cause.** The queue ignored a change's base.

**Fix.** A change with a base overtakes nothing, and nothing overtakes it.

**Cost.** A change with `--serial keep` now waits while a whole zone or a primary's version is on its way to the witnesses.

**Test.** `TestADifferenceKeepsItsPlace`.
