# Groups by round trip, with relays next to the leader

## The problem

The design asks for regional groups, each with two relays of its own, and its model shows why: groups drawn at random
take 345 ms to reach 1,400 signatures, regional ones 210 ms, and the floor is 180 ms. So the first tree was that one.
Every witness probed 24 landmarks, the leader clustered the vectors by repeated 2-means, and picked as relays the two
members that were the least of a detour.

It worked, but in a model of the network alone (real code, virtual time, `cities.csv`, 1% loss, 0 to 10 ms of jitter) it
took 215 ms against a floor of 171 ms, and two to four groups were so scattered that no relay of theirs was ever on time.
The aim for the whole way to a client is 1.6 floors, 274 ms, and Raft needs about 45 ms of that. So we set out to tune
the clustering.

## What we tried

Time to 1,400 signers without jitter or loss, as the mean of 12 placements of 2,000 witnesses:

| plan | 5% offline (floor 171) | 25% offline (floor 272) |
| --- | --- | --- |
| regions from 8 landmarks | 195 | 319 |
| regions from 16 / 24 / 32 landmarks | 190 / 191 / 192 | 302 / 306 / 299 |
| 24 landmarks, refined by Lloyd's algorithm | 189 | 301 |
| the same, 60 groups in place of 45 | 188 | 297 |
| the same, second relay chosen to complement the first | 188 | 296 |
| the same, relays chosen by an oracle that knows the matrix | 188 | 295 |
| **control: groups at random**, relays chosen as usual | **182** | **278** |

The control was there to show what clustering gains, and it beat everything, the oracle included.

## Why

The usual choice of relay favours a member near the leader, and a random group of 45 nearly always has one: in the
leader's own city, or the next. The way from Amsterdam to Tokyo by way of Brussels is hardly longer than the direct one.
The way to Tokyo by way of Seoul often is much longer, because real routes between neighbours are poor outside Europe
and North America. The design's "random groups" had random *relays*, and that was what made them slow. It is the place
of the relay that matters, not the shape of the group.

So the relays are now simply the witnesses nearest to the leader. A relay need not belong to the group that it carries,
and the tree is a star whose centre has been spread over 90 neighbours.

That frees the groups to serve another end. They are bands of equal round trip from the leader, so that a group's pieces
reach its relay together, and its deadline is sharp.

The real cores on virtual time, with loss and jitter, in ms:

| | regions | bands |
| --- | --- | --- |
| 5% offline, range of 12 rounds | 203 to 228 | 194 to 201 |
| proposals that the leader sends in such a round | 142 to 270 | 92 to 94 |
| 25% die at random: first round / later | 311 / 322 | 302 / 300 |
| 500 die, relays first: first round / later | 603 / 320 | 336 / 338 |
| 500 send wrong signatures, relays first: first round | 478 | 443 |

The fourth row is a second gain that we had not looked for. A relay is 10 ms from the leader, so its silence shows
after 55 ms, however far away its group is. A dead relay in Sydney takes 350 ms to show.

The whole system in the simulator, `steady` for 60 s, from the tick to a client: p50 281 and p99 293 ms with regions,
252 and 263 ms with bands (floor 177), and the leader received 919 messages a statement against 763. The regional
planner was then removed, because its probes cost every witness at every start. Commit `93c9336` is the last that has it, as
`--tree regions`; it was never run with 2,000 real processes.

## What it costs

- When the leader's whole neighbourhood is down, the next nearest relay, and rounds are about 18 ms slower than with
  regions (338 against 320 above).
- One regional failure takes all the relays at once. That is the fourth row, which is still the better one.
- Every proposal crosses the ocean twice for each witness, not twice for each group: about 4 KB a witness a second.
- The witnesses near the authority do all the relaying. That gives them no power, since a relay can only delay
  ([the star under the tree](the-star-under-the-tree.md)), but it is 45 connections and a few pairings a second each.

## Wrong guesses

- That more landmarks or better clustering would close the gap. Nothing moved it by more than 3 ms.
- That a tree "follows geography" by putting relays in the regions. It follows geography by not leaving the line from
  the leader to the witness, and the one point that is on all those lines is the leader.
