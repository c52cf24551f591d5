# Spreading a batch

*Overtaken: all changes now take [one path](one-path-for-all-changes.md).*

## The problem

A daily re-signing is 1.2 MB, which 2,000 witnesses must hold before a statement can name it, while the ticks go on.
With 1% loss and jitter that reorders packets, one QUIC connection passed five to ten packets a round trip. Sent down the
tree as a stream, a megabyte would need about 20 s to cross an ocean.

## First: cells

The witnesses formed cells of twelve neighbours. Each fetched every twelfth chunk from the leader and the rest from its
cell, so that no connection carried more than 110 KB. On virtual time it was quick and the leader sent one copy a cell.

With real processes it was the most expensive thing in the system. Every cell shakes hands all round, 11,000 handshakes
a batch, and QUIC acknowledges nearly every reordered packet. For the first zone (1.3 MB) the leader sent 93,000 chunks
where 27,000 would have done, because members that were only slow were taken for dead, and the statement came after 40
to 65 s. In `bursts` a batch of 140 KB was enough to start a collapse.

## Second: through the relays

Once proposals travelled in sealed packets beside QUIC ([transport](transport.md)), there was no congestion window to stripe
around, and a batch could take the tree's own way. A group's two relays fetched it from the leader and the members from both
relays, with no new connections. The leader offered it to one group after another, at 96 MB/s for all together to begin with.

That could not be quick enough anywhere. Two relays need 3.6 s of their links to give 45 members a megabyte, and twice that if one
dies, which in `bursts` is just what happens. The three batches of `bursts` (140, 956 and 410 kB) took 6.7, 13.6 and 9.5 s at `ce4ec54`.

## Now: everyone supplies, between the rounds

[Without handshakes](no-connections.md) the objection to cells is gone, and so is the need for any fixed structure. The leader offers
the batch to the witnesses, at first nearest first. The first 24 fetch it from the leader. Each of the others is told of three that came before
it, and is soon named to others in turn. Suppliers pass chunks on as they get them, and since they always came earlier, nobody waits in
a circle. Every chunk has its proof under the statement's digest, so a liar is found at its first wrong one. With all three gone, a
witness turns to the leader.

Two things keep the ticks first:

- **Lulls.** A witness knows from the stamps when the next round is due. From 250 ms before until 300 ms after, it asks for no chunks
  and does not begin [to prepare](a-batch-is-paid-for-before-its-statement.md) the batch. A statement that is waiting for one overrides this.
- **The leader lets only so many fetch at once:** 448 at first, a quarter more each second, and fewer the slower its scouts are.

We tried the settings on `bursts` cut down to its large batch, with no relays dying: 2,000 processes, one run each, on a machine whose
host took a different share of the processors each time. So these show directions, and no more.

| | batch, s | worst tick meanwhile, ms | the host kept processors waiting, s |
| --- | --- | --- | --- |
| pause 150 ms before and 350 after; 384 at first | never | 6,940 | 319 |
| the same again | 10.4 | 480 | 54 |
| suppliers only among the first 200 | 9.4 | 530 | 136 |
| hold back from a delay of 70 ms, not 150 | 9.4 | 460 | 24 |
| never more than 250 at once | 14.4 | 440 | 42 |
| pause 320 ms before and 280 after | 10.4 | 410 | 17 |
| collect garbage at 70% of growth, not 150% | 8.5 | 460 | 0 |
| no pause, and never more than 140 at once | 13.4 | 420 | 0 |

We took values between the sixth and seventh rows and the second. The first row is the warning: that run was already at 600 to 960 ms
before the batch, with a slow disk, and 128 witnesses at a time were still too many. The number now falls in proportion to the delay.

Inline changes got the same care. From 6 KB up, a proposal goes through only one relay of each group, with the other in
reserve, and relays pace it at 80 Mbit/s.

The settings have [changed since](#furthest-first).

## What it costs

On one machine the megabyte is about 200 seconds of processor time, by `vmstat`: 100 ms a witness, where applying it takes 18.
In a profile, half of it was moving 1.7 million packets one by one through the switch, and a fifth was the kernel clearing pages
that the witnesses had never touched before. That is why a smaller heap was quicker than fewer collections.

## Furthest first

The large batch still took 9.3 to 12.6 s. We had the leader print its holders each second, and saw two phases. While the near witnesses fetched,
the machine was full and the ticks suffered. Then came the far ones, who each need 3 to 4 s of round trips whatever the machine does, and it
was a third idle. So the far ones that a round needs now come first, after a few near ones to supply them, and the quick ones come last.
One run each of the large batch, with relays dying as it began. Other jobs were running, by different amounts:

| order | pause before / after, ms | at once | batch, s | worst tick, ms |
| --- | --- | --- | --- | --- |
| nearest first | 250 / 300 | 448, growing | 9.3 | 550 |
| | 150 / 250 | | 11.3 | 619 |
| | 120 / 220 | | 9.4 | 776 |
| | 40 / 160 | | 8.3 | 575 |
| | 120 / 220 | 700 | 11.3 | 714 |
| furthest first | 250 / 300 | 800, growing | 8.3 | 360 |
| | 150 / 250 | 700, growing | 7.3 | 503 |

We took furthest first, 200 / 280 ms, and 45% of the witnesses at once. Three more things came out of the same traces.

- **Offers wait for the round.** An offer gives a witness three contacts to check and three keys to derive, and 900 of them arrived in the middle of one.
- **The batch's own round is kept small.** It took 530 to 1,020 ms. The 300 witnesses that were not ready all hurried to finish, though the statement is
  issued only when the round can do without them; they now wait for the lull. And the changes that had queued behind the batch rode with it; they
  now go a second later. In the next run it took 286 ms.
- **A backlog that never went away.** After a batch, proposals stayed at 10 to 16 kB while 16 kB came in each second. Old changes had 6 kB a statement,
  and new changes to a popular name may not pass them, so those grew old in turn, until there were enough for another batch. No promise was
  broken and no figure showed it, since the lab's markers have names of their own. But changes to popular names waited ten seconds from then on.
  New changes that have to wait now leave their room to the old.

## A late piece gives up a lull

In a full run of `bursts` at `64c29b2`, the ticks took 1 to 3 s for as long as the large batch was on its way, and one was late, at 3,019 ms. The host took 5% over the run,
and in one second 800 witnesses complained of having stalled. We first suspected [the new way to sync](the-queue-before-an-idle-disk.md). But in shortened runs, in turn, with 15 to 17% stolen:

| | p50, ms | worst tick, ms | batch, s |
| --- | --- | --- | --- |
| `e0e7960` | 472, 532 | 1,227, 2,250 | 10.4, 13.4 |
| `64c29b2` | 374, 386 | 1,787, 763 | 11.6, 11.4 |

And in one run that changed ways every three seconds, with 25% stolen, the median sync took 165 ms the old way and 54 the new.

What we did find is that a lull began 280 ms after the stamp, whether or not the round was over. A witness that signed late was therefore already in its lull, and
went straight on with the batch. So the later the rounds, the more of the batch's work fell into them. The leader makes fewer offers when its scouts are slow, but takes none back.

Now a witness whose piece is 300 ms later than its usual leaves the batch alone until the next proposal, or for a second. A lasting delay becomes usual within about
ten to twenty statements, so a slow path cannot starve a batch. But one prompt piece makes promptness usual again, and a reviewer worked out that a witness
whose pieces are mostly late could keep only one lull in 7 to 22. Simulated, with the large batch and dying relays, once each:

| witnesses to a processor | p50 / worst before, ms | after | late ticks | batch, s |
| --- | --- | --- | --- | --- |
| 250 | 259 / 298 | the same | none | 5.3 and 5.3 |
| 400 | 312 / 988 | 310 / 857 | none | 11.4 and 10.3 |
| 500 | 1,350 / 2,092 | 1,003 / 1,985 | none | not within 22 s |
| 560 | 2,084 / 3,777 | 2,089 / 3,697 | 8 and 7 | not within 22 s |
| 620 | 5,153 / never | 3,901 / 6,676 | 33 and 30 | not within 22 s |

**That is a small gain, and no cure.** When the ticks alone need nearly all that there is, nothing that the batch gives up is enough. With processes we could not
measure it: the three runs that we made had 39, 31 and 23% stolen, and nothing in common. [`bursts` has failed since](the-fourth-results.md#on-a-starved-machine), on a host as busy as that.

In the worst seconds the disk again stood idle behind its throttle, with up to 2,000 threads waiting. The batches' files are still written the plain way, so we suspect that their writers held the turns.
([They did](a-sync-that-nobody-waits-for.md).)

## One pace for all batches

With the disk out of the way, `bursts` on 18 cores still ended with late ticks. The leader's trace showed three batches being spread at once: the backlog behind the first, the second burst, and that
burst again with a newer backlog joined to it. Each had been offered to 900 witnesses. There were three faults.

- **The allowance was each batch's own,** and each began with all of it, however slow the witnesses were. Now there is one, and a batch is sure only of its 24 seeds.
- **An offer outlived the leader's interest.** It went on at its last allowance until everyone had the batch, even one that no statement would name. Now it ends 3 s after it was last renewed.
- **The scouts' delay did not show the strain.** It read 74 ms while ticks took 2.4 s, and the allowance grew. In the middle of a slow round, the scouts that have answered are the quick ones.

For the third we first counted the overdue scouts too. A reviewer showed that a few dead ones could then cut the pace for seven seconds, and a later trace still read 16 to 47 ms while ticks took 0.7 to 2.2 s:
scouts are asked before the round has made anyone busy. So that is gone again, and the pace follows what it is there to protect, the length of the latest rounds. The same reviewer found that an old batch's repeated offers to the dead kept a new one at its seeds; they now give way.

Simulated, with batches of 961 and 410 kB and dying relays, once each. Waits are p50 / worst in ms, and batches are in seconds:

| witnesses to a processor | before | late | batches | one pace, by overdue scouts | late | batches | one pace, by the rounds | late | batches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 250 | | | | 274 / 324 | 0 | 5.3, 3.3 | 274 / 324 | 0 | 5.3, 3.3 |
| 460 | 1,093 / 1,547 | 0 | 19.7, 36.3 | 968 / 1,445 | 0 | 19.3, 32.0 | 659 / 1,499 | 0 | 20.1, 20.2 |
| 500 | 1,879 / never | 15 | 44.7, never | 1,461 / 2,094 | 0 | 37.9, never | 1,427 / 1,927 | 0 | 37.8, never |
| 520 | 2,199 / 4,380 | 25 | never, never | 2,064 / 4,042 | 3 | 57.7, never | 2,324 / 4,065 | 9 | 57.9, never |

So one pace is a clear gain. Between its two signals the simulator does not decide, and we chose by the traces.

In the last columns the pace also fell smoothly from a delay of 44 ms, instead of with a step at 120. The simulator showed no price for that, and processes did. In full runs of `bursts` with 1 to 2% stolen, the batches took
4.3, 10.3 and 6.4 s with it and 3.4, 9.4 and 6.4 without, and p99 was 558 and 464 ms. That is one run each, but nothing spoke for it, and the step is back.

We also tried giving a large change its head start only when no other batch is under way, so that none is spread twice. It was as often slower as quicker (the second batch took 10.5, 25.6 and
35.2 s against 7.4, 23.8 and 38.2, at 440, 460 and 480 witnesses), and we took it out.

With processes we could not compare them, because the host's share changed from each run to the next. These are all that we made, of 50 s each:

| cores | pace | stolen | p50 / worst, ms | late | the large batch, s |
| --- | --- | --- | --- | --- | --- |
| 18 | each batch its own | 0% | 796 / 4,629 | 5 | 17.7 |
| 18 | one, by overdue scouts | 0% | 961 / 2,765 | 0 | 19.3 |
| 22 | each batch its own, and plain syncs | 2% | 803 / 1,726 | 0 | 15.3 |
| 22 | one, by overdue scouts | 21% | 1,669 / 38,403 | 22 | 41.4 |
| 22 | the same, falling smoothly | 6% | 878 / 2,157 | 0 | 22.0 |
| 22 | one, by the rounds, falling smoothly | 17% | 1,340 / 9,870 | 17 | 40.5 |

The two that collapsed were late **before their first batch, and that is the limit which is left.** At 50 changes a second a witness needs about 6 ms a statement, against 3.4 in `steady`: 1.1 more to apply
the changes and 0.4 to collect the garbage are the largest parts. None of it can be shed, since a change must ride in the next proposal. A machine with less than that for each witness falls behind.

## Repeats take turns

A witness whose offer has lapsed is offered the batch again, and those repeats went in the same order as the first offers. A reviewer saw that witnesses
which sign but never confirm a batch could then have every one ([finding 18](independent-review.md#the-sixth-review)). On virtual time it was so. With 24 such liars ahead of 24 honest
witnesses, the first offers lost, and a later batch leaving this one only 24 places, nobody held the batch after nine seconds.

Now whoever lapsed first is offered it first, and in that test all the honest hold it after the second turn. This bounds the harm and does not remove it: while an older
batch has only 24 places, each 24 liars, or dead witnesses, ahead of an honest one cost it a turn of three or four seconds.

Tidying that code showed a lost wake as well. Each batch had its own flag for "there may be room". When a later batch's offers lapsed, an older one had already been passed over
and slept on, or saw the later one take the room back. There is now one flag, and every batch's lapses are dealt with before any offer is made.

## Wrong guesses

- That member-to-member spreading would help at once. Its first run was no quicker than the relays' (13.0 s), and the ticks were
  worse (1,590 ms): every witness now made the garbage that only 90 had. It paid only with pooled buffers and a steady heap.
- That holders drawn by chance were safe from liars. A reviewer showed that those who claim the batch at once are, for a while,
  the only holders: 7.5 s on virtual time, against 0.9. One of the three places now goes to a witness that is still fetching (1.7 s).
  If all 24 seeds lie by trickling, it still takes 16 s.
- That the seconds in which the kernel took half the machine belonged to the batch's statement. They came right after it in two runs, seven seconds later in
  a third, and not at all in a fourth. We suspect the host's price for pages that it has taken back, and could not show it.
- That compression might be worth it. The lab's batches shrink to 63%, which would save two packets in eight and cost the inflating.
  We did not build it.
