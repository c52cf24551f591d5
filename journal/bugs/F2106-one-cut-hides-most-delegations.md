# F2106: one new cut hid 90% of the delegations

**Found by.** A model that ran a registry behind live signers.

**How it showed.** The label `co` was registered above 900 of 1,000 delegations, and the version was published.

**Cause.** Only names that lost their NS records counted as lost.

**Fix.** Delegations that a new NS or DNAME record hides count with those that the change removes.

**Cost.** A change that adds a delegation reads the names of about 160 others.

**Still open.** Hidden delegations do not add up over the hour, so several changes may each hide up to a tenth. To add them up, what a removed cut uncovers must be counted too, or a registrant could spend everybody's allowance by toggling one record. Small counts are not known exactly, since only a sample is read. So a limit below a 64th of the zone's names can be passed unnoticed, by hidden delegations or by a hoster's customers (`TestBugAStrictLimitMissesAFewHiddenDelegations`).

**Test.** `TestACutCountsForTheDelegationsThatItHides`, and `TestBugHiddenDelegationsDoNotAddUpOverAnHour` for what is left.
