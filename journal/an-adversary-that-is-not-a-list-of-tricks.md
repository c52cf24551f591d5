# An adversary that is not a list of tricks

## The problem

Our liars followed seven scripts, and each script was one that the tree had been defended against. A hostile reading of
64e21c0 then found three ways in which liars made ticks late or stopped the log, with valid signatures:

- **false round trips**, which put a group's deadline past the restamp, while its relays passed on half;
- **asking for addresses**, which drew 86 times the bytes that it cost;
- **false restarts and changes of ability**, which cleared a relay's record and drew every open proposal.

Three more scripts would have found those three. We wanted something that finds the fourth, in a protocol that was about to
be replaced. [docs/adversary.md](../lab/strategy/README.md) says how to use it.

## Decisions

**It alters an honest machine's traffic.** A fuzzer of bytes (the lie `garbage`) mostly makes messages that do not decode, and a
liar written from scratch has to be rewritten with the protocol. A schemer runs the real witness, so it keeps its posts
and its place in the log for free, and changes only what its tactics name. It knows six types by name: `Hello`, `Contact`,
`Proposal`, `Round`, `Piece` and `Report`. Even the limits of lists are found by asking the decoder. When the tree and the path of
changes were replaced, `Symbol`, `Repair` and `Proposal.Parts` were attacked without a line being added for them.

**A strategy is text.** A number alone cannot be varied a little, says nothing to a reader, and means something else as soon as a
field is added. So a number is only where a strategy is drawn from. `--shrink` takes out what the harm does not need.

**Pesterers learn.** A list of costly requests would be another list of tricks. They count the bytes that come back.
At first three in four sent the gang's best request. At 2,000 witnesses, 150 of them then drew 53 MB/s from the old leader. With each
keeping what works best for itself, so that they spread over the budgets, they drew 93 MB/s.

**It keeps six kinds of harm besides the worst wait.** The worst wait is flat until something breaks. The mean wait, and the bytes and CPU of
the busiest honest nodes, rise long before.

**A small arena has a thin leader.** At 200 witnesses a strategy takes 3 to 5 s of a core, and at 2,000 about a minute. But 50 liars
cannot fill 1 Gbit/s, so the leader's link shrinks with the roster. That flatters attacks on budgets that are fixed in bytes,
so a find counts only once it is confirmed at 2,000.

## Does it have teeth?

The target was the protocol of 86df341, which is that of 64e21c0 in new folders, with the simulator of that commit and the lab's new packages
copied in. Each search was at 200 witnesses and 50 changes a second, for 12 s a strategy, and began with 100 drawn strategies. Once a fault is found the search
dwells on it, so each was guarded before looking for the next.

| fault | taken out first | first late tick | what does the harm | worst wait at 200 | at 2,000 |
| --- | --- | --- | --- | --: | --: |
| false round trips | | the 160th strategy; the 73rd had reached 2,575 ms | `RoundTrip=set:1000` in hellos, taken back at once by other hellos, and `ignore Piece peers=50` | 5,328 ms | 5,681 ms; 6 of 12 ticks late |
| asking for addresses | claims capped at 350 ms | the 31st | `pester * to=leader`. Traced, 88 of the last 150 trials were `Where` with 128 names | never | 4,235 ms; 3 of 12 |
| restarts and ability | also `Where` limited, and no `pester` | the 351st | `send Hello Able=flip rate=100`, `send Hello Boot=count …`, and `ignore Proposal peers=80` | 3,003 ms | never; 10 of 12 |

The first and the last were confirmed with the strategy that the search had found, and the second with `pester * rate=100 to=leader` alone,
under which the leader sent 119 MiB/s. These runs were before the gang's bursts were cut (below). Afterwards that tactic still stopped the log at 200;
at 2,000 the old simulator, whose queues have no limit, did not finish in ten minutes.

It did not do so at the first try, and we knew what we were looking for when we improved it:

- Some 50 strategies at 400 witnesses got no further than 845 ms. An altered hello did nothing until the machine next said one, up to 20 s
  later. Now one goes out whenever the story changes, half of the periodic tactics begin just before a tick, and a duration is mostly
  set to one of four round values.
- The first search for the third fault, of 378 strategies, missed it: a flag that flips in a message that is sent fast was
  too rare a draw. Now a quarter of the edited messages flip most of their flags and raise most of their counters.

It also found one that the reading had not: liars who were all the nearest, and mostly silent, made a tick take 3,457 ms on the
thin link. That was not tried at 2,000.

## Against the new path

Reading the new tree and stream before they ran gave five attacks, which their designs then answered: pieces that trickle in and
starve an audit, contacts that block a lookup, liars as the only holders asked, junk in a proposal's `Parts`, and a median of
answers that only liars go on giving. `spread` and `told` were added so that the search can try such things. Pesterers found that
a replica's answers went around its pacer, and filled a link of 100 Mbit/s with chunks: 3,561 ms at 200 witnesses.

Then `pester` made ticks late at 2,000, twice, and both times **the fault was in the test.**

- The liars had settled on proposals of 64 KiB, which draw no answer. Each could save up 256 KiB, so 500 sent up to 128 MB at once, a whole second
  of the leader's link, and what they counted as answers can only have been the leader asking again. Nothing on a node helps against that (L7), and the allowance was meant to rule
  it out. A gang can now save up 10 MB, and takes turns with larger messages.
- Next they sent 50,000 `AskPart` a second. At the simulator's 20 µs a message that is all of the leader's thread, and its one queue then dropped Raft's
  messages with the flood: a change of leader, and two ticks never served. A real node has no such queue. It takes replicas first, and witnesses in turn. With
  that order in the simulator, and the same prices, the worst wait was 397 ms, with the thread 93% busy. Real processes have not confirmed this at
  that size. At 80 witnesses pestering added 9.5 ms of CPU a second to the mean witness, which at 2,000 would be 19 cores.

The worst strategies are in `lab/scenarios/attacks/`, and `TestKnownAttacks` plays them at 120 witnesses. Simulated at 2,000 on c6f1d05, for 15 s:

| scenario | what the gang does | median | worst |
| --- | --- | --: | --: |
| `false-round-trips` | the first of the three old faults, in two tactics | 262 ms | 426 ms |
| `costly-requests` | the second, and signs nothing | 409 ms | 561 ms |
| `restless-hellos` | the third | 388 ms | 476 ms |
| `flood-in-the-round` | signs nothing, and spends a second's messages in the 100 ms in which the honest pieces arrive | 383 ms | 462 ms |
| `patient-spoilers` | earns the posts for 8 s. Then relays report nobody, a fifth spoil the lots, and the rest trickle in over a second | 336 ms | 710 ms |
| `spoilers-at-the-edge` | with all others at 300 ms and 10%: passes on no symbol, holds no certificate, and sends wrong pieces late | 1,832 ms | 1,905 ms |
| `spoil-and-pester` | found later, by half an hour's search, and played for 30 s: wrong pieces force an audit, while costly requests fill the leader's thread | | 1,158 ms |

`spoilers-at-the-edge` took 2,954 ms against the first version of the stream. We had expected the cleverest strategies to be the worst, but at the edge
plain silence (`ignore *`, 2,697 ms then) came within 260 ms of the worst that we could write.

## What it misses

- The arena has no other fault. One scenario by hand, with the leader killed during a batch under the 500 nearest as schemers, gave 1,445 ms.
  The storms mix gangs with every fault, but in networks of 4 to 40, and time no tick until the calm.
- Tactics follow a clock or a trigger, and only `pester` learns during a run. No strategy works out how many signers to withhold to stay just short of the
  threshold, and the gang cannot choose its seats to own one of the stream's groups. The sum in [docs/on-time.md](../docs/on-time.md) has to cover those.
