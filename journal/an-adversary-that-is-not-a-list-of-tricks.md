# An adversary that is not a list of tricks

## The problem

Our liars followed seven scripts, and each script was one that the tree had been defended against. A hostile reading of
64e21c0 then found three ways in which liars made ticks late or stopped the log, with valid signatures:

- **false round trips**, which put a group's deadline past the restamp, while its relays passed on half;
- **asking for addresses**, which drew 86 times the bytes that it cost;
- **false restarts and changes of ability**, which cleared a relay's record and drew every open proposal.

Three more scripts would have found those three. We wanted something that finds the fourth, in a protocol that was about to
be replaced. [docs/adversary.md](../docs/adversary.md) says how to use it.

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
| false round trips | | 159th variation or draw; the 73rd had reached 2,575 ms | `RoundTrip=set:1000` in hellos, taken back at once by other hellos, and `ignore Piece peers=50` | 5,328 ms | 5,681 ms; 6 of 12 ticks late |
| asking for addresses | claims capped at 350 ms | about the 30th | `pester * to=leader`. In 112 of the last 150 trials the liars had settled on `Where` | never | 4,235 ms; 3 of 12 |
| restarts and ability | also `Where` limited, and no `pester` | 350th | `send Hello Able=flip rate=100`, `send Hello Boot=count …`, and `ignore Proposal peers=80` | 3,003 ms | never; 10 of 12 |

The first and the last were confirmed with the strategy that the search had found, and the second with `pester * rate=100 to=leader` alone.

It did not do so at the first try, and we knew what we were looking for when we improved it:

- Some 50 strategies at 400 witnesses got no further than 845 ms. An altered hello did nothing until the machine next said one, up to 20 s
  later. Now one goes out whenever the story changes, half of the periodic tactics begin just before a tick, and a duration is mostly
  set to one of four round values.
- The first search for the third fault, of 378 strategies, missed it: a flag that flips in a message that is sent fast was
  too rare a draw. Now a quarter of the edited messages flip most of their flags and raise most of their counters.

It also found two that the reading had not. With `Where` limited, pesterers moved on within seconds, and still made a tick take
1,431 ms on the thin link. And liars who were all the nearest, and mostly silent, made one take 3,457 ms there. Neither was tried at 2,000.
