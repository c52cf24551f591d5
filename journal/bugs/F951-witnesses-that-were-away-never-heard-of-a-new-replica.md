# F951: witnesses that were away when a replica was added never learned of it

**How it showed.** A tester of the core added a replica while 3 of 12 witnesses were cut off or down. It counted 9 for good, although all signed. While it led, an approved handover never came,
`halden status` said that there was no margin, and after one more witness had died, orders, refusals and batches waited for 30 to 63 s.

**Cause.** A replica had the witnesses called only as a standby, and only while it heard fewer than a threshold. The first call reached those that were there then.
A witness that restarted with its old configuration was lost to the new replica in the same way.

**Fix.** From 25 s after its start, each replica, leader or not, tells the others every 10 s which witnesses in office have not said hello to it for 50 s (`Unheard`).
They introduce it to those of them that they hear (`directory/unheard.go`). So a witness that comes back is known within about 10 s, or 25 s of the replica's start, and one that has restarted within about a minute.

**Cost.** A new message between replicas, which earlier builds drop; witnesses get the `Rally` that they always did. Nothing is sent while every replica hears every witness.
While some are dead, each replica sends each other one about 250 bytes in 10 s, at 2,000 witnesses. A witness that only some replicas hear, such as a liar,
gets one small packet in 10 s for each pair of a replica that hears it and one that does not.

**Tests.** `TestWitnessesThatDoNotKnowAReplicaAreIntroduced` failed before and passes now, and so do the tester's cases.
`TestWitnessesThatAreNotHeardCostLittle` and `TestOnlyAMembersListOfThisRosterIsActedOnAndOnlyOnce` bound the cost.
