# F2091: a token for one name uses up the hour's removals

**Found by** a model testing the clients.

**How it showed.** It added NS records at 50,000 names below its own, and removed them again. Another registrar's takedown then got 422.

**Cause.** All tokens had one allowance, for delegations and likewise for DS records.

**Fix.** What a token adds and removes below its names counts against that token alone. The names that it was given count for all, as before.

The leader tells the other replicas the 64 largest shares of what is published, and each keeps them in a file. So the next leader neither counts them for all, nor gives the token a new allowance.

**Cost.** Several tokens that each have a large subtree may each remove the hour's share of the zone. Losses that no replica has on its disk, as those of a leader's last second, count for all until the average has decayed. Replicas of earlier releases drop the message.

**Test.** `TestATokenUsesUpOnlyItsOwnShareOfTheHoursLosses` and `TestANewLeaderKnowsWhoseTheLossesWere`.
