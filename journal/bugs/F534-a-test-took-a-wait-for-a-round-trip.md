# F534: a test forbade a resignation that is meant

**How it showed.** CI. `TestReplicasThatHaveBeenBusyForAWhileKeepTheirLeader` failed with seed 4, and with no other of 80, once the lodging of every statement had changed which packets are lost.

**Cause.** The test excused a change of leader if a follower's own wait had been under 50 ms for three turns. A leader compares round trips to a majority. In that seed a follower with waits of 22, 78, 62 and 21 ms
had been within 132 ms of a majority for 6 s, and the leader took about 300 ms for 3 s. [F380](F380-busy-replicas-pass-the-lead-round.md) means it to resign then.

**Fix.** The test works the round trips out from the waits that it has drawn, and excuses a turn only if they call for a transfer. Its workload and seeds are the same.
It is stricter: in 40 seeds it excuses 8 turns of 1,200, where it excused 25.

**Cost.** None.

**Tests.** The test itself. It passes 300 seeds. Without the fix of F380 it fails in three of its eight seeds, the same three as before.

**Attack.** A second reader traced seed 4 to the same cause, and found the new test the stricter: in 600 seeds it excuses 86 turns of 18,000 in place of 343, and both elections that there are.
