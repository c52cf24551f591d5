# F2076: a narrowed token stops all changes for good

**Found by** a review of the design, and shown with processes by two models testing the authority.

**How it showed.** A change waited while its token was revoked, and added again with the same secret and fewer names. After the next change of leader no change was taken, even after a restart of all, and the status named no problem.

**Cause.** The gate had exits without a verdict, which counted on a client's giving up. A new leader takes nothing until each inherited change has a verdict, and an inherited change has no client.

**Fix.** The gate takes, refuses or puts off each change, and says why. An inherited change that its token no longer allows is dropped.

**Cost.** None.

**Test.** `TestAnInheritedChangeOfANarrowedTokenHoldsUpNoOther`.
