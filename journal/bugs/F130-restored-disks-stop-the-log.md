# F130: many restored disks at once stop the log

**How it showed.** It is the price of narrowing [F36](F36-an-old-disk-signs-twice.md). The public scenario `amnesia` had an outage of 20 s: the 15% that are rolled back at 50 s still sat out when
15% more found their disks full at 80 s. `witness-rollback-storm`, `handovers-and-lost-disks` and `handovers-under-fire` stopped for good. All four had held before.

**Cause.** A witness with proof that its disk is old sat out as long as one with an empty disk, about 33 s, and [F78](F78-sit-outs-stop-the-log.md) applies to it.

**Tried.** It now waits for a certificate stamped 7 s after the proof, where an empty disk needs 15 s, and then for the same 16 statements: about 24 s in all. The margin is 5 s for the stamp, and the rest is for the
clocks. So the bar is sound if the honest signers' clocks are at most 2 s ahead of the later of the witness's own and its sample's. It is also sound, whatever the clocks, if one honest signer of the newest
certificate answered the sample with its memory intact. An authority must defeat both, and it has an easier way: to leave its victim out of the certificates, so that there is no proof. The promise is therefore
as it was: liars and silently restored witnesses are together under 800. Empty disks and declared restores keep the 15 s.

`amnesia` is on time again, with 10, 20, 40, 100 and 2,000 simulated witnesses, and with 40 processes. `handovers-and-lost-disks` no longer stops. With six other seeds it holds. With its own it had two late ticks
on two trees of three, when the leader is cut off while 18% sit out and 10% lie. The other two still stop.

- *Only 8 statements past the newest certificate, and no wait.* That was run, and both scenarios with handovers were on time. But it rests on the sample alone, and 799 liars and an authority that keeps back addresses
  defeat that more often than not, with every clock right. A second signature is worse than a wait.
- *Ending the sit-out when the log stands still.* A dishonest authority would end it by waiting.
- *Any other rule* must still fail `witness-rollback-storm`, which restores 30 of 40 at once. In another run those 30 have just signed a statement that nobody else has seen. They have the same disks, proofs and messages in both,
  and the log cannot go on without some of them.

**Cost.** Against the longer sit-out, one attack is open again: a restore that nobody declared, a certificate kept from the whole sample, and clocks over 2 s apart, all at once. In the simulator's storms, whose faults are
unchanged, operators end these sit-outs in the calm if they leave no threshold.

**Tests.** `amnesia` is among the simulations that CI plays; with 15 s it has 19 late ticks. `TestAProvedDiskWaitsForSevenSecondsAndTwoWindows` fails with 15 s and with none, and
`TestAProvedDiskIsNotOutrunWithClocksTwoSecondsApart` with none. `TestBugAProvedDiskIsOutrunWithClocksTenSecondsApart` is marked, for F36. The model's `proved-disk` holds, and breaks with 6 s or with clocks 3 s apart.
The other three scenarios are listed as expected to fail. CI leaves out `handovers-and-lost-disks`, whose verdict unrelated changes can tip, and plays `fewer-lost-disks`, which restores 3% at a time.

**Attack.** A second reader found that the lab had been made to allow a restored witness as long as a wiped one, which hid the late ticks. It allows 3 s again, as for any restart. A third saw two tests fail with no margin, and found, by reading, no way for an empty or declared disk to get the shorter one.

**A changed test.** `BenchmarkEveryFault` demanded that a rolled-back witness signs again within 7 s, which is what F36's fix forbids. It still demands that unless the witness has found proof, and then that it signs nothing more in that run.

**Still open.** A witness that finds that it was restored from a backup sits out for about 25 s, and if that leaves fewer than 1,400, the log stops until others return or operators run `halden witness end-sit-out`. Restore a few witnesses at a time.
