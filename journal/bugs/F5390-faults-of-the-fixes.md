# F5390 to F5392: faults of the fixes for F5003 and F5301

**Who found them.** A model that attacked those fixes. No release has them.

**F5390.** Two replicas of 0.8.0 served a certificate early, and failed before a witness had it. The third, upgraded, had heard of the statement, and waited for that certificate for ever.
The way back had been taken out with early service. A claim has it again, but only while another replica is known to run 0.8.0: after 3 s it takes over the stamped statement.
`TestAnUpgradedReplicaHasACertificateThatDiedWithOlderOnesMadeAgain` shows it.

**F5391.** A client asked for a key at the leader, again and again, while its request was open at a distant standby. Each 404 shut out the copy that was on its way, so the change was never queued.
Once a denial has shut a copy out, that key gets 503 for 2 s, and the next copy passes. `TestAskingForAReceiptKeepsNoChangeOut` shows it.

**F5392.** A copy came just after the word that its request had ended. The leader forgot that word after 5 s, and counted the copy as open for a moment longer, so it queued a change that had got 404.
A copy of a request that has ended is now ignored, and a denial is final for all copies before it. `TestACopyThatComesAfterTheWordOfItsEndRevivesNothing` shows it.
