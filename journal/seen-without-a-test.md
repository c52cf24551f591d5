# Seen, but not yet shown by a test

[The last check](the-whole-check-with-cheaper-approvals.md) and [an earlier one](the-whole-check-of-one-consensus.md#what-is-new) have the first three.

- With 35 nodes under load on one core, the log stands still, and [changes with a 202](changes-that-waited-for-a-leader.md#played-again) wait for minutes.
- With liars on slow paths, single ticks have taken 3.5 s.
- Against a thief of the key, one replica once kept the lead through 46 failed renewals, so no siege was reported. Changing the key in that state is untested.
- A very large first zone once [kept a log from beginning](bugs/F1844-a-leader-hashed-its-first-zone.md), and the fix has not been tried near the limit of 1,280 MiB. Begin without it, and send it with `halden submit --zone`.
- If all nodes are restored to ten statements before, with their mirrors intact, the log [stands still](the-rest-of-the-guides.md#why-ten-statements-stop-the-log) until [the operators act](../docs/witness.md#in-an-outage).
- A leader that loses four packets in five [keeps the lead for over 3 s](bugs/F2453-a-leader-that-heard-little-kept-the-lead.md) about once in 400 runs, and more often on full cores.
- After the authority had certified a rival of its own draft, and the log had stopped, the replicas passed the lead round, and two gave no old statement. That is the storm 840313 at 8734b6c2. The cause was not found.
- With one replica dead, a leader that reached no witness stayed for 22 s beside one that reached three of seven. That was seen twice.
