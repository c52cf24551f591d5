# One ladder

## The problem

The first tree kept its promise against every fault that we had scripted, and nobody could say why. It had 3,921 lines in 29
files. Its deadlines were worked out from round trips that witnesses reported, from scouts' delays and from the lengths of earlier
rounds, and each of those had been added for one slow case. Then 350 liars halted it by claiming a round trip of one second, which put
their group's deadline past the next stamp. A cap would have ended that attack. It would not have told us that there was no other.

So the aim was a tree whose worst case can be added up on [one page](../internal/protocol/README.md#the-sum), from figures that no witness supplies.

## The design

Three steps, all timed by the leader:

1. At once, ask directly every witness that the relays have not reported on time in each of the last four rounds.
2. When a group is due, or its relays have not even acknowledged the proposal, ask its missing members.
3. At 600 ms, verify every report, stop listening to relays, and ask all who are missing: at 600, 800, 1,200 and 2,000 ms.

Three choices took most of the old code away.

**Trust is kept for each witness, and not for each relay or group.** "Was this one reported on time?" is the only question. It covers a
new leader, a new plan, dead relays, slow relays, a relay that leaves out one member, and a member behind a NAT that no relay can reach. The
old tree had a rule for most of those.

**A relay is told its group in every proposal,** as about 100 bytes of indices, and looks up the addresses itself. So there are no assignments,
versions, confirmations, lapses, or pieces that overtake an assignment, and a new plan is a sort.

**A careful count never takes anything back.** Two wrong pieces can cancel, so a sum that verifies says nothing about its parts. The old
tree kept five verdicts for each part to cope with that. Now a round either hopes that everything is right, at one pairing, or adds up only what it has
verified, and ignores later reports.

Where the plan on paper was wrong:

- It had the leader ask "all who are missing". But a false report makes honest members look present, and if the count never reaches the threshold, no sum
  is ever checked. Reports must be verified *before* the last step, and not when a sum fails.
- It had the asks repeat at a fixed rate. On a link of 100 Mbit/s that is the whole link, and the changes that the witnesses are waiting for never get out. The gaps double.
- A round that is done must still take the second step. Otherwise 500 liars sign quickly, their relays keep 600 honest witnesses from ever seeing that statement,
  and the next one finds those without its parent.

## Taking things out

Simulated, 2,000 witnesses, one run each at `da9edd0`. Waits are p50 / p99 / worst in ms, and CPU is a statement's. `steady` is 60 s on 32 shared cores.

| without | where it shows | with | without | verdict |
| --- | --- | --- | --- | --- |
| relays (a star) | `steady` | 244 / 254, leader 30 ms | 298 / 309, leader 238 ms | stays |
| the second relay | `five-relays` | 240 / 250, leader 39 ms | 249 / 264, leader 58 ms | stays |
| groups by round trip | `steady` | 244 / 254, leader 30 ms | 276 / 285, leader 45 ms | stays |
| step 1 | `failover` | 309 / 859 / 925 | 311 / 1,189 / 1,193 | stays |
| | `liars` | 310 / 587 / 856 | 347 / 897 / 930 | |
| step 2 | `quarter` | 338 / 640 / 708 | 339 / 933 / 939 | stays |
| the empty report | `liars` | 310 / 587 / 856 | 308 / 621 / 931 | stays, narrowly |
| | `quarter` | 338 / 640 / 708 | 339 / 676 / 740 | |
| a relay's wait before a report | `steady` | 244 / 254, witness 2.65 ms, leader 30 | 236 / 245, witness 3.38 ms, leader 63 | stays |
| the doubling of that wait | `steady` | 244 / 254, witness 2.65 ms | 241 / 251, witness 2.71 ms | stays for overload: see below |
| lots of 32 | `rough/all-degraded` | 1,482 / 1,795, leader 352 ms | 1,879 / 2,421, leader 1,382 ms | stays |
| marks | `liars` | 310 / 587 / 856 | 255 / 888 / 896 | stays for the tail. The median is better without |
| benching a failed relay | `liars` | 310 / 587 / 856 | 320 / 570 / 931 | stays, narrowly |
| drifting back to near relays | `quarter` | 338 / 640 / 708 | 352 / 635 / 872 | stays |
| the pacer | `rough/thin-and-busy` | 339 / 961 | 293 / 1,089 | stays; batches cannot do without it |
| | `rough/thin-links` | 381 / 724 | 385 / 750 | |

Step 3 is the promise itself. These went with the old tree, and were not put back: scouts and the measure of strain, soundings, stand-ins, the rush and its hint,
lulls, timed hellos, pieces sent to both relays unasked, padded proposals, and the choice of shapes. With all of them, `steady` took 243 / 255 and `five-relays` 245 / 255 in the same simulator.

## What failed on the way

- **An alarm in place of the empty report.** If most of the near groups were silent when due, everyone was asked. It needed no extra packet. But the near groups
  get the furthest relays, and so are not due early: with all relays dead, a round of 240 witnesses took 565 ms, where our test allows 480.
- **Judging a relay by its group's deadline.** With 400 witnesses on one processor, honest relays were late, were replaced by further ones, and were kept
  away for a minute. Twenty seconds after a fault the wait was still 452 ms against 294. A slow relay costs nothing, since step 1 goes around it, so now only one that has
  reported under half by 600 ms is replaced, and at first for 3 s. The same run ends at 301.
- **Relays that report every piece of a trickle.** Under overload pieces come one by one, each cost a pairing, and that kept the overload going. Hence the doubling, and relays stop at 600 ms.
- **Asking each group at its own deadline.** With 2,000 processes on 32 cores the near groups were always a little late, and the leader took 85 to 103 ms a statement, against
  46 to 51 for the old tree. Nobody needs a near group before the group that ends the round, so none is due before that one.
- **Believing the reports of a round that was audited.** Liars' late reports were never verified, counted as on time, and the next round waited for step 3: 872 ms.
- **Waiting for the deadlines when loss is known.** We dropped a test of the old tree along with its scouts, and the independent check put it back: a quarter dead, 300 ms more and
  15% loss, with every round within 1.2 s. Thirteen of twenty took 1.21 to 1.38 s. Asking at 100 and 300 ms as well after every slow round mended that, and slowed the way out of an overload (1,097 ms at the end of that test, against 838). So loss has to be told from
  slowness after all. It takes no scouts, only a count: a slow witness answers every ask in the end. Both tests pass unchanged.
- **Taking the larger of two reports, always.** The two relays miss different members, so a full certificate could lack a signer of the first. The independent check saw that once in a thousand statements.
- **Three pacers.** The first added what it assumed to what it had seen, and queued 320 ms. The second probed only when it was held back, and used 536 Mbit/s of a gigabit. The third
  probes every 112 KB and does not count the first echo of an interval: 995 Mbit/s at a queue of 23 ms.
- Reading the new code for attacks, before it had run, found two. A trickle of valid pieces could take every slice of an audit, and long addresses could keep others out of every answer.

## The loser

The old tree and its four ways of sending changes run at `fa263eb`, which has the present lies, report and simulator, and the shapes and the plain CoSi tree too:

    git worktree add ../old fa263eb && cd ../old
    go run ./cmd/halden-lab simulate lab/scenarios/quarter.json --data DATA --out out/quarter

[The sixth results](the-sixth-results.md) set the two side by side.
