# F2091: a token for one name uses up the hour's removals

**Found by** a model testing the clients.

**How it showed.** It added NS records at 50,000 names below its own, and removed them again. Another registrar's takedown then got 422.

**Cause.** All tokens had one allowance, for delegations and likewise for DS records.

**Fix.** What a token adds and removes below its names counts against that token alone. The names that it was given count for all, as before.

**Still open.** Only the leader knows the shares. The next leader counts them for all, so other takedowns are slowed until the average has decayed. To keep them takes a new field in the plan, of up to 10,000 entries. To forget them would give each token a new allowance with each leader.

**Cost.** Several tokens that each have a large subtree may each remove the hour's share of the zone.

**Test.** `TestATokenUsesUpOnlyItsOwnShareOfTheHoursLosses`. `TestBugANewLeaderCountsATokensLossesForAll` shows what is left.
