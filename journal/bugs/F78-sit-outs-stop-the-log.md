# F78: too many sit-outs stop the log until operators act

**How it showed.** After 601 witnesses of 2,000 had lost their disks, or 101 beside 500 dead ones, the log stood still for good, though every one of them was honest and running.

**Cause.** Only new certificates end a sit-out, and those need some of the witnesses who sit out.

**Tried.** No rule can end it and keep promise 2. Let W be the 601, L be 799 others, and H the remaining 600, with the log at N.

- In run A everyone is honest, nothing is pending, and W lose their disks.
- In run B the authority and L lie. They have had W and L certify a statement X at N + 1, and have shown it to nobody else. Then W lose their disks, and the liars act just as they do in A.

Every witness of W and H has the same disk and gets the same messages at the same times in both runs, so it does the same. If the log goes on in A, some witness of W signs a statement past N, since the others are only 1,399.
In B it then signs that too, against X, and the two certificates conflict. With 101 lost disks and 500 dead it is the same, with the dead among X's signers.

So none of these helps. *Asking everyone:* in B too, all 1,399 say that they have signed nothing. *Waiting, or clocks:* the runs have the same times. *Skipping numbers:* a signature covers the whole history, so it still conflicts with X.
*A new roster:* a handover is a statement. *Lodging each vote with peers first:* those too can be just W and L. *Assuming fewer liars:* that saves the certificates, by one liar for each witness over 600 that is lost or silent, but
not the first half of the promise, since the authority alone can have shown X to one witness of W and to nobody else. Only a memory that outlasts the disk, or a person who knows more than the witness, can tell A from B.

**Cost.** Time, and never a wrong answer.

**Tests.** `TestBugSitOutsStopTheLogForGood` is still marked, and `wiped-601`, `wiped-101-and-500-dead` and `mass-wipe` are listed as expected to fail. `TestOperatorsEndASitOutThatStopsTheLog` shows the way out.

**Attack.** A second reader checked the two runs, and found no way to tell them apart.

**Made rarer, and not kept.** A shorter sit-out leaves less time for a second one to join it: see [F130](F130-restored-disks-stop-the-log.md). It does nothing for disks that are lost at once, and `mass-wipe` still stopped.

**A limit.** What is left is L2 of [the threat model](../../docs/threat-model.md#what-is-not-promised).
