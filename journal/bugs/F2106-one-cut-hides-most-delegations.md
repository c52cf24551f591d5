# F2106: one new cut hid 90% of the delegations

**Found by.** A model that ran a registry behind live signers.

**How it showed.** The label `co` was registered above 900 of 1,000 delegations, and the version was published.

**Cause.** Only names that lost their NS records counted as lost.

**Fix.** Delegations that a new NS or DNAME record hides count with those that the change removes, and also with those that are hidden already. The zone itself shows the latter, so nothing is remembered, and a registrant gains nothing by toggling a record.

The first fix read a sample of about 160 delegations. That missed small cuts, which could add up, and even the loss of every delegation's server in a zone of 40 delegations and 100,000 hosts. Now [an index](../who-relies-on-a-name.md) says who relies on each name, and the counts are exact.

**Cost.** Every replica keeps that index. A change that has over 4,000 names read is examined in the background.

**Tests.** `TestACutCountsForTheDelegationsThatItHides`, `TestSmallCutsAddUp`, `TestAStrictLimitMissesNoHiddenDelegation`, `TestAFewDelegationsAmongManyHostsKeepTheirServer` and `TestTheIndexFindsWhatReadingEveryNameFinds`.
