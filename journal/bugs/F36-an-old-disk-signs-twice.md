# F36: a witness whose disk was silently restored signs twice

**How it showed.** With one liar of four, a restored witness helped to make a second certificate of one number. The certificates with which it had caught up listed it at numbers that its record had never reached.
With real processes, `by-hand silent-rollback` replaced a published statement, and nobody lied.

**Cause.** An old disk looks intact, the sample can miss all who know better, and the witness never read who had signed a certificate.

**Tried.** Every piece leaves a vote in the record first. So a certificate that lists the witness, at a number that the record has not settled, must match a vote. The witness now holds every certificate
that it verifies to that, and its ledger's newest at each start. If one fails, it sits out from the moment of the proof, for 7 s and 16 statements. An intact disk never fails, so a power cut of all nodes is no halt.
After `end-sit-out`, what was forgotten until then is no proof.

That leaves exactly this. A witness can sign twice if its disk was restored and nobody said so, no certificate that lists it past its record has reached it *yet*, no peer that answered its sample knew the first statement,
and the authority stamps a second. The authority may do so honestly, if its replicas were restored too. Certificates below the head are fetched in the background, so the proof can come after the first signature.
And with the proof it can still sign twice if the authority has also kept a whole certificate from its sample, and honest clocks are over 2 s ahead of its own and its sample's: see [F130](F130-restored-disks-stop-the-log.md).

No rule on messages and disks closes that. In one run all lose power while nothing is pending. In another, 601 honest witnesses and 799 liars have certified a statement that nobody else has seen, and the 601 come back with disks
a second old. Every honest witness has the same disk and hears the same in both. They must sign in the first, or every power cut is a halt, and must not in the second. So no two certificates conflict as long as
**liars and silently restored witnesses are together under 800.** A sit-out at every start would close it, at the price of that halt. A counter outside the disk, such as one under `/run`, would catch a restore within one boot,
and none across a boot; it was not built.

**Cost.** An old disk now costs a sit-out, and too many at once stop the log: [F130](F130-restored-disks-stop-the-log.md). So does a key that signed outside its record, as the lab's liars do.

**Tests.** `TestBugAnOldDiskSignsASecondStatement`, the first case, failed before and passes now. `olddisk_test.go` has late proof, a record older than its ledger, the power cut and `end-sit-out`. The model's `no-provesForgetting`
and `every-certificate-is-proof` break. `TestBugAnOldDiskOfWhichThereIsNoProofSignsASecondStatement` and `TestBugAProvedDiskIsOutrunWithClocksTenSecondsApart` are still marked, and `by-hand silent-rollback`, where every certificate goes with the disks, still fails.

**Attack.** A second reader saw the first test fail without the rule, and found no way to make an intact disk look old. In 33 simulated runs, with every kind of liar, those who had stopped lying were back on time.

**Still open.** A witness that is restored from a backup without being told may sign a second statement at one number, if no peer shows it the first, and either no certificate shows that its disk is old or clocks are over 2 s apart. Run `halden witness restored` after every restore, before it starts.
