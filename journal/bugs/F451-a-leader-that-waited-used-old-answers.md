# F451: an old disk that waited for the others undid a revocation

**How it showed.** A disk from when its replica was alone read the escrow, and waited for the two that it had missed. Those revoked a token, lost their disks, and joined it. The token was back.
While it waited, an order at the real leader also failed with "another request came between".

**Cause.** It went on from what the witnesses had said before the wait. And it wrote an escrow of its own, which outranked the real leader's log.

**Fix.** While it leads a minority it forgets the inquiry and its ballot, and asks the witnesses nothing (`awaitsMajority` in `authority/rival.go`). It begins again when a majority follow it.

**Cost.** One more inquiry.

**Tests.** `TestASoleOldDiskThatWaitedAsksTheWitnessesAgain` and `TestAnOldDiskThatIsApartKeepsNoOrderFromBeingSafe` failed before and pass now.
