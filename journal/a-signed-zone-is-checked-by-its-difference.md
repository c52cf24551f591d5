# A signed zone is checked by its difference

**The problem.** For one new delegation, the gate and every resolver read the whole signed zone, on one core: 16 s with 900,000 delegations. A new leader also checked every signature again, which took three minutes.

**The design.** A [`zone.Verified`](../internal/dns/zone/verify.go) is a zone that has passed, with its indexes. The whole check is the difference from the empty zone, so the product has one implementation.

Every index is a sum over the names ([`tables.go`](../internal/dns/zone/tables.go)), kept in one kind of immutable tree of counts. A change takes away the old terms of the names that it bears on, and adds the new ones. Most terms cancel in a good zone, and then take no memory:

- A link adds 1 at its owner and takes 1 where it leads. If nothing is left and one link turns back, the chain is whole and in order. So no list of the names in order is needed.
- A name adds 1 at its hash and types, and an NSEC3 record takes 1. What is left are the names that are opted out.
- A new cut can hide only names that are two labels or more below the apex, so only those are listed.

Each replica follows the published zone in the background ([`watch.go`](../internal/protocol/authority/gate/watch.go)), and a new leader's gate begins from there. A resolver that restarts makes the indexes again, and checks no signature.

## Numbers

Knot signed the zones with ECDSA P-256, and the small ones have two signatures on each RRset. The Xeon was busy with other work, and `GOMAXPROCS` was 5, which gives four workers.
The small zones ran three times, before and after in turn, and the large ones once. The update is one signed delegation.

| | NSEC, 50,000 | opt-out, 50,000 | NSEC, 900,000 | opt-out, 900,000 |
| --- | --: | --: | --: | --: |
| an update before, ms | 550 to 587 | 635 to 902 | 15,600 | 17,200 |
| an update after, ms | 0.8 to 1.4 | 0.8 to 6.2 | 0.5 to 0.6 | 0.5 to 1.0 |
| the whole zone before, s | 23 to 24 | 17 to 19 | 213 | 173 |
| the whole zone after, s | 7.2 to 9.1 | 4.8 to 5.9 | 58 | 49 |
| its CPU before and after, s | 23, 24 | 17, 17 | 199, 193 | 158, 167 |
| the indexes alone, s | 0.2 to 0.3 | 0.3 to 0.7 | 3.7 | 8.2 |
| the indexes, MB | 0.02 | 1.4 | 0.04 | 24 |

The indexes give all the gain of an update, and the cores all that of the whole zone. One signature took 130 µs there, so the 160,212 of the first column take 21 of its 24 s of CPU.

With real processes and 50,000 delegations, an update takes the resolver 10 ms of CPU. It takes three replicas 60 to 80 ms, and the first after a fail-over takes the two that are left 40 to 60.
The root zone has ZONEMD, and is still read whole: 31 ms in place of 66, and with all its signatures 97 in place of 273.

Six million delegations are over the limit of a snapshot. So they were tried with made-up records and no signature checked: 60% with DS records, opt-out, and 1.2 million different dates.
The indexes took 185 MB, 428 at their peak, and 69 s to make. An unsigned delegation then took 0.5 ms. That is too much of a resolver's 512 MiB, and too long for a restart: they should go to disk with the snapshot.

**What it costs.** A standby now checks each signature that is published, where it checked none. A replica checks the whole zone at each start, and as the leader takes no signed change until that has ended.

## Options

| option | why not |
| --- | --- |
| Lists of all names in canonical and in NSEC3 order | Not built. At least 10 and 20 bytes a name, for what the sums show with none |
| Count RRsets by the set of keys that verify them | Not built. It spares a reading when a key goes and its signatures stay. But those signatures must then stop counting for the expiry, which takes the same reading. Signatures are counted by key instead, and the reading checks none again |
| One verifier behind a lock, for the gate and the watch | Not built. The two are at different versions, so around a re-signing it would go back and forth, and check everything each time |
| A B-tree from a library | It would hold a string for each key, where pages without pointers take a few bytes more than the keys differ by |

## How it is tested

The plain check stays in the tests as an oracle. It shares the rules for one name with the product, so real signers and Unbound test those ([spare records](spare-denial-records.md)).
A seeded signer changes registrations, keys, chains, opt-out and dates, and spoils its work in six ways. The verdict, the dates, what is served and every index must be those that the whole zone gives. 53,760 zones agreed (`go test ./internal/dns/zone -run Agrees -seeds 16`).

**A wrong guess** was that such zones would meet every case. Of 18 faults that were put into the check on purpose, three went unseen: two new cuts above one name, data below an empty non-terminal that is opted out, and the loss of the flag on the span that turns back. Each now has its own test.
