# F2094: a token for one name puts edits in another name's history

**Found by** a model testing the clients.

**How it showed.** It sent `advance` for another owner's names, whose light monitor then raised an alarm.

**Cause.** The check of a token's scope does not know the zone, and let one `advance` of any name by.

**Fix.** The gate refuses it unless it is of the apex, even if it is forced.

**Cost.** None.

**Test.** `TestATokenForSomeNamesAdvancesNoOtherButTheApex`.
