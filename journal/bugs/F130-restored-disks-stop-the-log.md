# F130: many restored disks at once stop the log

**How it showed.** It is the price of narrowing [F36](F36-an-old-disk-signs-twice.md). The public scenario `amnesia` had an outage of 20 s: the 15% that are rolled back at 50 s still sat out when
15% more found their disks full at 80 s. `witness-rollback-storm`, `handovers-and-lost-disks` and `handovers-under-fire` stopped for good. All four had held before.

**Cause.** A witness with proof that its disk is old sits out as long as one with an empty disk, about 33 s, and [F78](F78-sit-outs-stop-the-log.md) applies to it.

**Fix, within one boot.** The mirror of the signing record gives a restored witness its votes back, so no certificate proves anything against it, and it does not sit out. A scenario's `rollback` is a kill and an old data folder, so it keeps the mirror, and all four hold.
With `reboot`, or `--reboot`, the mirror goes too. Storms always play that.

**Tried, across a boot.**

- *A certificate stamped 7 s after the proof, in place of 15.* That kept `amnesia` on time, and clocks over 2 s apart could outrun it. It was taken back once the mirror made it needless there. A second signature is worse than a wait.
- *Only 8 statements past the newest certificate, and no wait.* It rests on the sample alone, and 799 liars and an authority that keeps back addresses defeat that more often than not.
- *Ending the sit-out when the log stands still.* A dishonest authority would end it by waiting.

**No fix is possible.** In one run 601 witnesses are restored across a boot, and nothing is pending. In another, they and 799 liars have just certified a statement that nobody else has seen. They have the same disks, proofs and messages in both.
The log cannot go on without one of them, and in the second run that one would sign twice, and complete a second certificate. So it is a halt or a fork, and a witness that knows that it has forgotten chooses the halt. The same goes for 101 beside 500 absent, who may have signed.

**Cost.** Across a boot the sit-out is 33 s again, and not 24, and `amnesia` has its outage back. `five-replicas-storm`, which restores 4 of 30 witnesses every 9 s and held with the shorter wait, now stops for good across a boot. In the simulator's storms, operators end these sit-outs in the calm if they leave no threshold.

**Tests.** `amnesia`, `rollback-storm-in-one-boot` and `handovers-under-fire-in-one-boot` pass, and `TestRestoresWithinABootBeginNoSitOut` fails without the mirror. `five-replicas-across-a-boot`, `witness-rollback-storm` and `handovers-under-fire`
are played with `--reboot`, and are expected to fail. `amnesia-across-a-boot` fails only if few of the restored relays are among those whose disks then fill. `fewer-lost-disks` restores 3% at a time across a boot, and passes.

**A changed test.** `BenchmarkEveryFault` demanded that a rolled-back witness signs again within 7 s, which F36's fix forbade for a while. It demands that again, since that rollback is within one boot.

**Attack.** A second reader found the proof sound, and the fault tests weaker: 15 runs of the check of the promises, and its checks by hand, had come to keep the mirror, and none of the 15 was played across a boot any more. That hid the halt of `five-replicas-storm`.
All lose the mirror again under their old names, and the played runs that show this bug have twins `…-in-one-boot`. In the simulator the other five scenarios among them, and `every-fault`, keep their verdicts across a boot. `BenchmarkEveryFault` is the stricter test within one;
`every-fault-across-a-boot` is its other half.

The simulated `handovers-and-lost-disks` shows it or not by luck: its sit-outs leave 69 or 70 signers, and unrelated changes have tipped it both ways. It restores 32 of 100 disks within one sit-out, and only 30 can be spared, so it asked for more than L2 allows.
`TestHandoversAndLostDisks` in `lab/sim` plays the same file and seed across a boot. It excuses a late tick only if fewer than a threshold could sign before its deadline, and holds every other promise. It also fails for a sit-out
without a lost disk, or of over 35 statements, which the scenario did not look for. Within one boot, `lost-disks-in-one-boot` excuses nothing.

**A census** was built: [the patch](../a-census-ends-a-sit-out.patch), for 9cf026d9. The witness asks a threshold of its able peers how far they have signed. One of those is an honest signer of the newest certificate, so it sits out until 8 past the highest answer, and needs no clock.
By reckoning that is about 10 statements in place of 33. In the simulator, one run each, `handovers-under-fire` and `five-replicas-across-a-boot` then passed, and `witness-rollback-storm` still stopped.
It was not kept. The fault tests hold a sit-out to 15 s and 16 statements, and would all have to ask for less: the patch takes that check out of the simulator. The model does not have the rule, and nobody has tried to break it.

**[Seats](../seats.md)** then made the sit-out about 11 statements. `five-replicas-across-a-boot` passes since, `handovers-under-fire` no longer stops, and `witness-rollback-storm` still stops.

**A limit.** What is left is L2 of [the threat model](../../docs/threat-model.md#what-is-not-promised).
