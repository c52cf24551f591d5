# Drafts go by the relays

**The problem.** The leader sent every draft to 2,000 witnesses and read 1,900 answers, which was most of its work. A draft could be only one packet, so even 500 bytes of changes needed the stream, and had to be cut 400 ms before the tick.

## How the leader can believe a relay

| option | the leader's work a statement | |
| --- | --- | --- |
| signed answers, as couriers bring | 1,400 × 45 µs | too dear |
| a tag under the transport's shared key | 1,400 × 1 µs | The protocol cannot see that key, and a witness could not tell which replica a relayed draft is from |
| a key exchange for each term | 2,000 × 44 µs at each new ballot | on the path of a fail-over |
| **a tag under a secret that the witness has sent in a direct answer** | 1,400 × 1 µs | chosen |

A new leader asks everyone directly, as it always has, and each answer brings a secret for that ballot. The secret is only in memory. A witness that restarts gives a wrong tag once, and is then asked directly.

[The leader now chooses the keys](a-successor-finishes-the-work.md#keys-that-outlast-a-leader), so that its successor has them too.

The first tag covered the draft's signature and the nonce. A second reader showed that a relay could have members tag the last statement under the new signature (F3560). It now covers the statement.

## When the relays fail

The round's ladder keeps a record of each witness, and has two relays a group. For drafts that would double the packets, and so undo the gain of riding. Instead the relays get one try, on a good day only:
the last lodging was quick, and a fourteenth more than a threshold were reported in the last round. If they fall behind, the leader sends the changes as a segment and asks everyone with one packet, exactly as before. It then leaves the relays out for 8 s, and twice as long each time.

That is why the worst paths are no later, where the prototype took `all-at-the-edge` from 2,564 to 2,856 ms. The price is one tick that is 100 to 300 ms slower when relays fail without warning.

A few relays can fail without the delivery falling behind. Their members then lack the changes, and are too late to sign. So the leader itself sends the draft to those whom the relays have lately failed.
In simulated `steady` that takes the leader from 60 to 66 ms and from 761 to 937 KiB a statement, and leaves the wait as it was. [F3562](bugs/F3562-a-relay-could-keep-a-witness-out-of-full-certificates.md) has the options.

## What it gains by itself

Simulated `steady`, with 2,000 witnesses:

| | before | after |
| --- | --: | --: |
| the wait: p50, worst | 225, 244 | 224, 251 |
| a change's p99 | 1,622 | 1,439 |
| the leader: ms; KiB; messages sent | 175; 3,025; 4,060 | 126; 2,073; 2,691 |
| a witness: ms; KiB sent | 2.73; 8.3 | 2.56; 5.3 |

With no segment to wait for, a draft can leave as early as its lodging takes. With a fifth of the witnesses away that is 290 ms, where the limit had been 200.

How many spare witnesses a delivery needs was tried with 12 seeds each, at 250 witnesses. The worst is that of the median seed, and then of the worst.

| spare | `failover`: p50; worst | `liars` | `degraded-relays` |
| --- | --- | --- | --- |
| a seventh, so none while a fifth are away | 364; 972, 1,327 | 305; 631, 645 | 486; 1,036, 1,086 |
| **a fourteenth** | 331; 787, 1,351 | 295; 631, 693 | 494; 974, 1,077 |

Rosters of up to 100 are always asked directly. That takes the leader 4 ms.
