# Repairs where few paths exist

## The problem

With three quarters of 24 witnesses behind NATs, 176 changes of 3,000 were confirmed. With half on each version of IP, as few as 7,412 of 30,000 were (F3018). Ticks stayed on time.
A witness gets its symbols from the members of its group, and here it could hear only a quarter of them, or half.

The simulator had no such paths, so we gave it a hook for them, and traced each segment at 300 changes a second. There were three causes.

1. **A witness never asked for a block of which it had seen no symbol,** unless a statement named it. And no statement may name a lean segment until half of a sample have it. One segment of 1,452 bytes reached 12 witnesses of 24,
   and held up every later one for about 7 s, until the leader dropped them all. Changes that compress well make few symbols, so they suffered most.
2. **A witness asked its neighbours in turn, whether or not they had ever answered.** Each vain ask cost 400 ms. Then everyone went to the leader, which answers 3,000 symbols a second.
3. **In a roster of one or two groups, all that share a version of IP lack the same symbols.** Only the leader can help, and it was first asked after 1.2 s. Confirmations took 1.6 to 2.5 s, which the leader takes for overload.

## The rules

1. A witness of the sample that is asked a second time asks for all that it lacks.
2. A neighbour that has been silent for 1.5 s since it was asked is still asked, but does not count.
3. A witness that has needed the leader asks it from the first time on, for the next 10 to 20 s.

No message is new, and the leader is unchanged. Each rule only adds to whom a witness asks, so a liar gains nothing by answering or by silence.

These are simulated, over 15 s. Each cell is a change's median wait and its longest, in seconds. "Never" means not by the end of the run. With all paths open they are 1.3 and 2.0.

| witnesses | before | rule 1 | rule 2 | rules 1 and 2 | all three |
| --- | --- | --- | --- | --- | --- |
| 24, two versions of IP | never | 3.2, never | never | 3.2, never | 2.2, 3.4 (over 25 s) |
| 120, two versions | 6.4, never | 6.0, never | 4.9, never | 4.8, never | 2.5, 5.0 |
| 400, two versions | 3.4, never | 3.4, never | 2.7, 4.6 | 2.7, 4.6 | |
| 120, NATs | 2.5, 3.9 | 2.6, never | 2.3, 3.4 | 2.3, 3.4 | 2.3, 3.4 (over 25 s) |
| 400, NATs | 3.6, never | 3.7, 5.9 | 2.3, 3.8 | 2.3, 3.8 | |
| 2,000, two versions | | | | | 2.5, 4.4 (over 12 s) |
| 2,000, NATs | | | | | 2.4, 4.1 (over 12 s) |

At 2,000 the worst tick took 0.5 and 1.2 s. A witness sent 155 and 170 KiB a statement, where it sends about 105 with open paths. The runs of the old rules at that size did not end within their 15 minutes.

With 24 real processes in namespaces, all 3,000 and all 30,000 changes are now confirmed. So are all 9,000 of 300 a second that hardly compress, also when the replicas and a third of the witnesses run cb358474.

## What it costs elsewhere

Of 50 scenarios at up to 160 witnesses, 32 gave the same figures. In the others a witness sends up to a fifth more, since a dead neighbour no longer uses up an ask. One run of `busy-silent` had a late tick that it had not had before,
so we played the three scenarios that are nearest to the limit with ten seeds each:

| scenario | late ticks, before and after | the mean of the worst waits, in ms |
| --- | --- | --- |
| `busy-silent` | 1, 2 | 2,833, 2,856 |
| `thin-silent` | 1, 0 | 2,880, 2,860 |
| `busy-at-the-edge` | 0, 0 | 2,762, 2,629 |

## What we did not build

| option | why not |
| --- | --- |
| pass symbols through a replica, as samples are | It would carry three quarters of a copy for each witness: over 1 Gbit/s at 2,000 |
| deal more parity | Behind NATs that takes five times the packets, and the leader cannot tell a missing path from a full link, where it would do harm |
| deal only to witnesses with open ports | The leader cannot see a firewall, and liars would all be open |
| ask only those who have helped | A liar would keep its place with one symbol each time |

We first guessed that slow repairs were the whole cause. Rule 2 alone changed nothing for 24 witnesses, and only then did we see the segment that was never confirmed.

## Left open

- A change waits a second longer on such a network, since nearly every block needs a repair.
- A re-signing of the built-in zone took 6 s behind NATs and 9 s on two versions of IP, among 120 witnesses. Before, it took 8 and 11.
- If no witness can reach another, the leader serves all repairs. That is enough for 24 witnesses, and not for 2,000.
