# A busy zone on a thin link

*Overtaken: all changes now take [one path](one-path-for-all-changes.md).*

## The problem

The threat model admitted that promise 5 breaks when a leader with 100 Mbit/s and a busy zone loses its relays. We played that again to see how badly, with some variations, and one was worse than we had
admitted: **after a plain fail-over, publishing all but stopped, and did not recover.** The new leader sent 30 MB a statement into a link that passes 12 a second.

Until [the last part](#with-real-processes), the figures are from the simulator: 2,000 witnesses, 50 changes a second, and so proposals of about 16 kB. We counted what the leader sent, by kind, for each quarter of a second.

The sums decide it. A proposal to one relay of each group is 0.8 MB, or 64 ms of that link. To everyone it is 32 MB. **A large proposal has to go through relays, whatever has happened to them,** and in four ways it did not.

## What we found, in order

| the leader… | now |
| --- | --- |
| asked witnesses without the changes, at the pace of its link, and then sent them the changes as chunks at 64 MB/s, so that Raft lost its heartbeats | chunks for witnesses wait for the same window as asks, and certificates count against it |
| replaced dead relays by the nearest witnesses, who had died with them, and then asked directly | it probes 180 witnesses from the nearer half, and appoints those that answer first (`standin.go`) |
| left a group without a trusted relay to a volley that stood in the queue for seconds, and ignored its relays' reports meanwhile | while the volley waits, those reports are checked, and silent relays are replaced |
| when new, made no plan for a second, so as not to slow its first statement | if that statement is large, it plans at once, and trusts the relays in advance |

Late ticks, and the worst wait in ms, on 100 Mbit/s. The runs were 16 to 32 s long, so a count of late ticks means "from then on" unless it says otherwise:

| | the leader dies | 500 die, relays first | 500 pause, just after a preview |
| --- | --- | --- | --- |
| before | 26; never | 8, then recovers; 6,227 | 26; never |
| with the first change | 0; 1,826 | 10; never | 11; never |
| and the second | 0; 1,826 | 0; 730 | 16; never |
| and the third | 0; 1,795 | 0; 735 | 0; 1,014 |

That looked like the end. Then we wrote the test, `thin-and-busy`, in which the leader dies and nine seconds later 500 pause, and it failed with two seeds of four, as the old code did with all. The fail-over's ticks
had been 1.4 to 1.8 s, which was on time, but the tree had not grown back. With the fourth change, the fail-over costs one tick of 1.0 s with each of the four seeds, and the worst tick is 1.7 to 2.1 s.

## What it costs on a gigabit

| the first ticks after the fault, ms | before | after |
| --- | --- | --- |
| 500 die, relays first | 1,231, 647 | **519, 403** |
| 500 swallow, relays first | 972, 852 | 976, 861 |
| the leader dies | 926, 631 | 927, **294** |
| the leader and the nearest 500 die | 1,048, 1,052 | **1,286**, 515 |
| the leader dies, and the nearest 500 swallow | 920, 665 | **1,207**, 970 |

Trust in advance is a bet, and the last two rows are where it is lost. Volunteers are also a little further off than the nearest living witnesses: after the fourth row, ticks stayed at 430 ms for the
rest of the run, against 400. The degraded networks of `lab/scenarios/rough` are as they were, but for one tick of 1,291 ms that had been 987.

A reviewer found that a volunteer could claim to be a second away, and so move its own group's deadline from 0.5 s to 2.6. Choosing the nearest had kept such a liar out, and choosing the first to answer did not.
A volunteer must now claim no more than those that were called.

## Tried and given up

- **Chunks before volleys,** since witnesses that lack an earlier statement's changes cannot sign a later one. It did nothing for the second column, and in the third it made 9 ticks late, where a first draft of the probing had 3. The queue of chunks is
  served in order, and much of it is for witnesses that have since been supplied by others.
- **Never asking with the changes while the link is full.** Five late ticks in the third column, and then it recovered. It treats a symptom: with relays, the link is not full.

## With real processes

We called that mended, and had not seen it run: the one full-size try had half its processors stolen, and was late before any fault. [The independent check](independent-review.md#the-seventh-review) then played `thin-and-busy` on a quiet
machine, and **one tick took 3.2 s.** The pause comes 50 ms after a tick. By then many relays have acknowledged the proposal, so they are not silent, and only their groups' deadlines show it. Those groups were asked
directly, and again in repeats that had a budget of their own, the dead included. With the pause 30 ms later, the simulator took 2.9 s too.

Each is the worst tick of one run of 2,000 processes, with nothing stolen, in ms:

| | |
| --- | --- |
| as checked | **3,208**, 2,149 |
| repeats share the budget of whole asks | 2,603, 1,501 |
| and no changes in any ask while the link is behind, so that only the living fetch them | **3,064**, **3,088**, 1,481 |
| repeats as above, and **a failed relay is replaced as a silent one is,** while the link is behind | 1,146, 2,103, and 1,339 with the later pause |

The third row is the sums again: fetched or sent, 1,500 copies take two seconds. A link counts as behind for 5 s after an echo from another replica was 35 ms late.

Our first form of the last row left out groups that had had a preview, and in the simulator the pause just after a preview had 6 late ticks again. With them it has none, and its worst takes 724 ms. That it could turn on so
little shows that the leader **still has a state in which direct asks crowd out everything else;** we have made it harder to reach, and not removed it.

On a gigabit, 500 that swallow in a busy zone now keep ticks at about 800 ms for at least eight seconds, where they had fallen to about 400 after six. We did not find out which of the two changes does that.

## Left

Far replicas still widen the window until it protects little. A fail-over and the loss of a quarter in the same second, on a thin link, has not been played.
