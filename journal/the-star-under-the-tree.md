# The star under the tree

*Overtaken: the idea stays, but its rules are now [one ladder](one-ladder.md), and there are [no connections](no-connections.md).*

## The problem

A tree has many ways of not being there: a leader has just been elected and has no relays; a new plan has connections
that are still cold; a relay has died, or lies, and its stand-in may be dead or lying too. The design handles each by
itself (warm stand-ins, standbys with trees of their own), and each of those is state that must be kept fresh on 2,000
machines for a moment that seldom comes.

The design's own table has the hint. The star is the *fastest* plan under every failure. Its only fault is what it costs
the leader, and that is a cost in the long run, not in any one second.

## The decision

Every witness keeps a connection to every replica, which the design needs anyway. On top of that there are two rules.

1. **A group is asked directly, from the start of a round, unless one of its relays carried the last round well**:
   on time, with three quarters of those who signed, and with a report that has been verified at least once.
2. **Within a round, a group is asked directly when it is overdue**: when no relay has acknowledged the proposal within
   its round trip and 45 ms, or when the group is under 85% complete at 1.25 of its round trip and 90 ms. If the groups
   that are due lack 15% of their signers, everyone is asked at once, without waiting for distant deadlines.

There is no code for a new leader, a change of plan or a chain of bad stand-ins. In each of them no relay has carried
the last round, so the first rule makes it a star until one has. A standby needs only its open connections.

Those were the first thresholds. Real processes [made us loosen them](overload-must-not-feed-itself.md): the slack is
now measured, a group with 40% of its signers is left alone until the whole round is overdue, and the alarm needs 25%.
Later, [loss was told from slowness](loss-is-not-slowness.md), and the search for liars [changed](the-slowest-rounds.md#the-search-for-wrong-pieces).

## What it does

The real cores on virtual time, 2,000 witnesses on `cities.csv`. Each cell is a round: its length in ms, and in brackets
the proposals that the leader sent. The fault comes just before round 1.

| fault | 1 | 2 | 3 | 4 | 5 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| none, 5% offline | 199 (94) | 199 (94) | 201 (92) | 197 (94) | 196 (94) | 201 (94) |
| 500 die, relays first | 336 (2,479) | 335 (2,543) | 283 (1,522) | 280 (1,042) | 315 (260) | 343 (94) |
| 500 sign wrongly, relays first | 443 (2,116) | 281 (2,095) | 302 (285) | 315 (156) | 330 (94) | 331 (123) |
| 500 swallow, relays first | 298 (2,093) | 174 (2,093) | 174 (2,048) | 177 (2,093) | 174 (2,089) | 230 (92) |

The last row shows the point. It takes ten rounds to work through the liars to honest relays, and none of the ten is slow.

## Liars

A relay verifies each sum before it reports it, so a bad report convicts its sender, and the leader verifies only the
total: one pairing a round. If that fails, nothing counts until it has been checked: reports singly, and pieces 64 at a
time, or singly if that fails too. One report is also checked early in every round, in case the relays have turned together.

- We do not bisect. With a quarter of the pieces wrong, information theory allows no search better than 0.81 tests a
  piece. The single checks run on all the leader's cores, 64 between two looks at Raft.
- The first idea was to ignore a known liar for a minute. The `liars` scenario shows why not: 500 lie and are repaired,
  then 500 others lie, and 1,000 are left. A caught witness's pieces are checked singly until eight in a row are good.
  It is kept from relaying for ten minutes.
- Nobody is blamed on a sum, only on a check of what they alone sent. So pieces that cancel can make a valid aggregate,
  which is harmless, and cannot make an honest witness look wrong.
- A round is named by number, time *and* the start of the stamp's signature. Without the last, an authority that stamps
  two statements alike could make an honest piece for one look like a wrong piece for the other.
