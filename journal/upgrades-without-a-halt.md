# Upgrades without a halt

## The problem

The version of the protocol was the first byte of every packet, and went into its keys. A node refused any other, and shut out for 10 s a peer that sent
a kind or a field that it lacked. So an upgrade split the witnesses in two, and from the 601st to the 1,400th neither half had a threshold. With 2,000 independent
operators that is weeks. There had been five versions.

## Three designs

**A version for each pair of nodes,** as TLS has, was dropped on paper. Liars could then harm only themselves, which is attractive. But there is no handshake here: the first packet is the
message. And the leader does not talk to most witnesses. A relay would have to translate a proposal for each member, and nobody can translate a symbol that the authority has signed.

**A version in the replicated log,** as Kafka and CockroachDB have, can be relied on never to fall, and so can change files at once. That is also why neither can roll back once it has
risen. They have one operator, who knows when to commit to it. We have 2,000, who do not ask each other.

**A version that the leader works out afresh,** ten times a second, from the hellos that it has anyway, is what we have. It is stored nowhere, so a rollback has nothing to undo. The price is that files
cannot depend on it. They follow the older rule: one release reads the new format, and the next writes it. Features are not named one by one, because a single number gives two combinations to test, and not 2ⁿ.

## Whom to count

The first thought was a quorum of claims. To keep 500 liars from forcing a version, it must be 1,900, so that 1,400 honest witnesses have it. To keep them from blocking it, it must be 1,500 at most. **No number does
both,** because a liar who denies having upgraded looks like an operator who has not. One must choose, and being held on a version that works is the smaller harm.

But 1,900 would also be blocked by 101 witnesses that are merely down. So we count **those that say that they lack it**. The leader can ask only a witness that has said hello, an
honest one's hello is true, and no liar can take it back. Of the 1,500 that are able, 100 could then lack the version. We allow 50: with 100, every one of the remaining 1,400 would have to answer in every round.

The version falls at the next chores after a 51st such hello. A witness says hello as it starts, before it can sign, so a rollback is known before it is needed.

## The proof

There is only one version so far, so the lab makes up the next: an overlay of the build with a new kind beside every hello, a new field on every piece and every message of Raft, and proposals
under a new tag, which an old witness cannot read at all. The old build is an earlier commit. 60 witnesses and 3 replicas around the world, 1% loss, 50 changes and 200 lookups a second, 62 ticks. A twentieth of the
witnesses restart each second; all nodes are upgraded, 40% and the leader are rolled back, and those are upgraded again.

| the new build | late ticks | worst wait | the version in use |
| --- | --: | --: | --- |
| the made-up version | 0 | 777 ms | 6 from 25 s, 5 from 30 s, 6 again at the end |
| this tree as it is | 0 | 785 ms | 5 |
| one that sends the new proposals without waiting | 8 | 9,352 ms | |
| one that changes the signing record's format in one step | 56 | never | each upgraded witness stops, and names the two formats |
| one with a field put into the middle of a hello | 2 | 4,536 ms | |

The first rollbacks were at 29.7 s, so the version fell within the half second at which the lab looks.

**The very first run failed,** with 11 late ticks from 23 s on and a worst wait of 7,951 ms, and it looked as if the switch at 25 s had done it. It had not: no node had restarted for 3 s, the witnesses logged 62 stalls, and
the leader tried to hand over for its slow disk. A run of 2,000 other processes was sharing that disk. The runs in the table had their folders in memory, with the scenario unchanged.

**The last row was a surprise.** Only two ticks were late, though every hello between old and new was wrong. Ignoring what follows the last field has this cost: a field in the wrong place
is often misread, where it used to be refused. The lab caught it by luck, so a plain test now holds every kind to its released bytes.

## Larger

| witnesses | how | late ticks | worst wait |
| --: | --- | --: | --: |
| 280 | processes, the root zone; version 6 from 25 s, 5 from 30 s, 6 from 56 s | 0 | 888 ms |
| 2,000 | simulated, which plays the restarts but has only one version | 0 | 778 ms |
| 2,000 | processes, on 32 cores that were 98% busy | 55 | 36 s |

**The last one failed, and shows nothing either way.** The lab gives witnesses only the cores that nothing else wants, and other work left them 10. At the 9 ms a statement that they
take in the run of 280, they need 18. They logged 16,858 stalls, and two were still catching up when the run ended. It wants repeating on a quiet machine.

## Not done

The form of packets, and their keys, stay `halden/5`. To change them would take the two steps that a file takes. Nothing stops an operator from taking one replica two versions ahead; `halden status` warns, and
the old replica stops at the first entry that it cannot read.
