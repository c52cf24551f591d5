# F910: full certificates went with the retired witnesses

**How it showed.** A tester suspected it. With real processes, all four witnesses were replaced and stopped, and the replicas lost their disks 8 s later. Half of the full certificates that had been served never came back (D54, D85). [F183](F183-full-certificates-go-with-the-replicas-disks.md) had left this case out.

**Cause.** The leader gave them to the newcomers only after the handover, which takes up to six minutes.

**Fix.** If over half of the witnesses are to leave, the leader deposits the last hour's with a panel of the next roster as soon as that is approved, and the handover waits for their confirmations (`full/successors.go`). It goes up to the newest twice, and after that keeps sending without waiting. So only those of the last few seconds may still be on their way at the handover. No message is new.

**Cost.** Such a handover comes up to three and a half minutes after the last approval, and a new leader begins that anew, unless it has led since ([F965](F965-changes-of-leader-held-up-a-handover.md)). Meanwhile the leader sends 20 certificates a second to up to 64 witnesses. Other handovers are as before.

**Tests.** `TestFullCertificatesOutlastAHandoverInWhichNobodyStays` and `TestAHandoverInWhichNobodyStaysWaitsForTheDeposits` fail without the fix.

**Attack.** A tester found two ways round the wait. After a rebuild the store was still empty, so the leader had soon given all of it: it now first gets back what it can, which makes any such handover some ten seconds later (`TestAHandoverThatWaitsThroughARebuildWaitsForTheFullCertificatesToo`).
And two handovers of half each did not wait: the next roster is now compared with each that has signed in the last hour (`TestFullCertificatesOutlastTwoHandoversOfHalfEach`).
That has a cost, which another tester showed: while no follower's disk takes full certificates, such a handover waits. The log goes on, and the followers' status names the fault.
