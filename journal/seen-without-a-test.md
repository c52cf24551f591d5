# Seen, but not yet shown by a test

[The last check](the-whole-check-with-cheaper-approvals.md) and [an earlier one](the-whole-check-of-one-consensus.md#what-is-new) have the first two.

- With 35 nodes under load on one core, the log stands still, and [changes](changes-that-waited-for-a-leader.md#played-again) wait for minutes.
- Replicas that are starved of processor time pass the lead back and forth. At 1,000 changes a second, with stalls of 300 to 400 ms, one run published nothing for 14 s. [The shorter wait for a silent leader](a-successor-finishes-the-work.md) may begin that sooner. With 86 nodes on two cores, both builds collapsed: three runs had 6, 11 and 15 terms or renewals with it, and 10, 15 and 21 without.
- With liars on slow paths, single ticks have taken 3.5 s.
- A very large first zone once [kept a log from beginning](bugs/F1844-a-leader-hashed-its-first-zone.md), and the fix has not been tried near the limit of 1,280 MiB. Begin without it, and send it with `halden submit --zone`.
- If all nodes are restored to ten statements before, with their mirrors intact, the log [stands still](the-rest-of-the-guides.md#why-ten-statements-stop-the-log) until [the operators act](../docs/witness.md#in-an-outage).
- A leader that loses four packets in five [keeps the lead for over 3 s](bugs/F2453-a-leader-that-heard-little-kept-the-lead.md) about once in 400 runs, and more often on full cores.
- Five of 2,570 seeds of the simulator's storms with a last replica fail, in 0.7.1 too: 359, 935, 1178, 2610 and 2638. Four follow a silent rollback of all or nearly all witnesses ([F36](bugs/F36-an-old-disk-signs-twice.md)). Seed 2610 is the same limit, [L1](../docs/threat-model.md#what-is-not-promised), traced at 31948006.
  One witness of four is wiped, and the other three are rolled back to before the draft of statement 13. One replica is then rolled back, the other two die, and the operators end the three sit-outs. The last replica finds no draft of 13, and stamps 13 to 15 anew.
  Gossip still has the first stamp of 15, so the witnesses serve evidence against an honest authority. Promise 6 excepts that, but the checker's `false_blame` does not. The first stamps had one signature between them, and nothing that was served or confirmed is lost.
- `halden check` exits with 1 for a name that a wildcard answers in an opt-out zone, since a proof cannot show that the wildcard applies. It finds any lie but a denial of the name.
- Behind the shipped nginx, a link to an archive's page gets a 400 if a query is added to it, as some sites do to count clicks.
- On crowded machines at 1,000 changes a second or more, a witness with no fault has been [left out of up to 23 full certificates in a row](the-target-on-separate-machines.md#the-machines), and [of 92](release-0-8-on-separate-machines.md#2000-witnesses) in an overload.
- After a power cut of all replicas in a re-signing, small changes [missed five statements](release-0-8-on-separate-machines.md#the-run-that-failed-last-time), which made two ticks late.
