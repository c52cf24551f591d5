# F744: the leader said "All is well" while no witness could make a file

**How it showed.** A tester saw it with no free inode at any witness. In the simulator the ticks went on. But for 220 s no full certificate came, no large change was published and no order became safe, and `halden status` on the leader found nothing wrong.

**Cause.** A vote takes no new file, so the witnesses could sign. Of all that waits for them, the status judged only the statements. [F600](F600-a-refused-write-is-dropped-in-silence.md) is the same for the leader's own disk.

**Fix.** `halden status` on a replica also needs attention if its newest full certificate is over 4 s behind its head. On the leader it does if the witnesses have lacked an order for 10 s, or a large change for 5 minutes. Each points to the witnesses' disks.

**Cost.** `/status` has gained `full_overdue`, `order_overdue` and the batch's `waited_ms`. Full certificates can be overdue for some seconds after a change of leader, and the status now says so.

**Tests.** `TestTheLeaderSaysWhatWaitsForWitnessesWithoutAFreeInode` holds the three fields, and three new cases of `TestSummarize` their words.
