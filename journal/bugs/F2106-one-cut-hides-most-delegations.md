# F2106: one new cut hid 90% of the delegations

**Found by.** A model that ran a registry behind live signers.

**How it showed.** The label `co` was registered above 900 of 1,000 delegations, and the version was published.

**Cause.** Only names that lost their NS records counted as lost.

**Fix.** Delegations that a new NS or DNAME record hides count with those that the change removes, and also with those that are hidden already. The zone itself shows the latter, so nothing is remembered, and a registrant gains nothing by toggling a record.

**Cost.** A change that adds a delegation reads the names of about 160 others. If it hides one of those, it may read them all, and overtakes no other change.

**Still open.** Only a sample is read, so a cut that hides a 160th of the delegations goes unseen about one time in three, and a smaller one more often. Such cuts can add up, or pass a limit below a 64th of the zone's names. The same goes for a hoster's customers. An exact count needs an index by ancestor.

**Test.** `TestACutCountsForTheDelegationsThatItHides`, `TestHiddenDelegationsAddUp`, and `TestBugAStrictLimitMissesAFewHiddenDelegations` for what is left.
