# F92: liars can fill a leader's thin link

**How it showed.** The threat model allowed a leader 100 Mbit/s and its liars 400. With both, no tick is served.

**Cause.** 500 liars send 100 packets of 950 bytes a second each: 380 Mbit/s. The router before the leader can pass 100, and drops 74% of everything, the witnesses' pieces and Raft's answers included, before any code of ours
sees it. The promise allows 10%. Likewise a burst of 128 MB is 1 s of a gigabit, whose queue holds 0.1 s.

**Tried.** No fix is possible at the leader, and the threat model says that the promise is then not met. With 80 Mbit/s into 100, no tick is late and the worst takes 0.5 s. Moving the lead does not
help, since the liars can follow it.

The lab's liars have bursts of 128 MB again. On a gigabit such a burst is short: with 2,000 witnesses, all the kept attacks hold, and so does `bursts-of-128-mb`, which sends one every 3 s. Its worst tick takes 0.8 s, and 2.5 s with all the rest on the worst paths.

**Tests.** `liars-fill-a-thin-link` in `checker/findings` is expected to fail, and `liars-fill-four-fifths` passes.

**Attack.** The threat model was first narrowed to two fifths of the link, which gave away more than the sum requires. Four fifths hold, so the case now plays that, and the promise has its old figures again.

**Still open.** Dishonest witnesses who together send more than a replica's link passes stop the log for as long as they do, like any flood. Give the replicas a gigabit, and have the provider filter the senders.

Whether a statement gets through at all is luck. With the seeds 1 to 6, `liars-fill-a-thin-link` published 1, 2, 0, 1, 0 and 0 statements in ten seconds at fd7118d9, and 0, 0, 0, 2, 0 and 0 at b540d907. So it is a halt.
The scenario's flood now ends after 13 s, and its expected failure demands that every tick is then served, the first within 17 s. It takes 13.
