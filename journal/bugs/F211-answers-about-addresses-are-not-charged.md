# F211: a witness's answers about addresses were not charged

**How it showed.** 500 liars who asked a witness for addresses as often as they may had it send 22 Mbit/s.

**Cause.** Since the fix of [F47](F47-the-authority-keeps-two-views-apart.md), witnesses answer `Where`. Its rate was meant for a replica's link, and the answers came out of no allowance.

**Fix.** They are charged in bytes: 200 a second for each peer, which nobody else can drain, and 100 KB for all.

**Cost.** None: an honest peer wants one packet in 10 s at most.

**Tests.** `TestAWitnessGivesFewAddressesToTheGreedy`, which is the first case, failed before and passes now.

**Attack.** Another reader went through the fix, saw its test fail with the rule taken out, and found nothing more.

**Since.** With [the roll call](../the-roll-call.md), witnesses give no addresses at all, and the test is `TestAWitnessGivesNoAddresses`.
