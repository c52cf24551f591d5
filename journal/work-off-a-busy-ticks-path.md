# Work off a busy tick's path

## The problem

With 2,000 processes a quiet witness took 4.5 ms of CPU a statement against an aim of 3, and the leader 160 against 80. `harder/busy` had a median wait of 935 ms against 700.
[On separate machines](the-target-on-separate-machines.md) the leader's thread was busy for 90% of a round.

We set out to make each process cheaper. **That failed: [both profiles are flat](#what-a-witness-spends), and the aims for CPU are still missed.**
What paid was to move work and waiting off the path from a draft to a verified statement. A busy tick is about 12% quicker for that, and up to a quarter on a full machine.

Timed runs had a virtual AMD EPYC of 32 cores without IFMA to themselves. Profiles are from an Intel Xeon that was busy with other work. Times are in ms.

## What we changed

**A replica sends its bursts on another goroutine.** To seal and write packets took 30% of the leader's protocol thread on separate machines. The first eight packets of a burst still go directly, and so
does everything while the replica keeps to one processor. Messages to other replicas never wait in the queue. The pacer's probes do, so the pacer takes the queue for part of the link.

**A witness's symbols gather in a socket of their own.** A busy witness [reads its socket only every 40 ms](what-a-busy-witness-costs.md), and a draft waited for that at its relay, and again at the member.
We had thought that a second socket needed a mark in the packet. The length is mark enough, and a four-line BPF program steers by it. Short packets now wake the witness at once.

**A witness applies a draft when it keeps it,** and not when the stamp comes. We had [rejected this](what-a-witness-writes.md#applying-a-draft-before-its-stamp) by one run on a full machine.
With cores to spare, a witness at 1,000 changes a second now computes for 0.9 ms between proposal and piece, where it took 7.8.

**A follower asks for a large payload together with its statement.** The server holds both requests until the statement is published.

**The gate finds a zone's apex once for each snapshot,** and reads its serial without a parser. A small change takes it 56 µs, where it took 78.

**A quiet witness collects its garbage every half minute,** and not every 8 s. Side by side with 120 witnesses, that took one from 5.39 to 5.14 ms a statement, and from 9.5 to 10.7 MiB.

## Each by itself

Four networks ran side by side for 35 s, three times. Each row adds to the one above. The host took 7, 6 and 0% of the runs with 300 changes a second, and 4, 1 and 0% of the others.

| 100 witnesses, 300 changes a second | p50 | worst | a change's p50 | a draft's way out, beyond the distance | a witness's CPU |
| --- | --- | --- | --- | --- | --- |
| before | 362, 337, 320 | 461, 406, 396 | 1,580, 1,520, 1,517 | 26, 27, 27 | 21.2, 18.2, 16.4 |
| the send queue and the gate | 359, 336, 319 | 480, 460, 419 | 1,590, 1,523, 1,523 | 26, 26, 26 | 21.2, 18.1, 16.9 |
| the second socket | 316, 298, 292 | 526, 395, 366 | 1,527, 1,479, 1,478 | 9, 9, 9 | 21.2, 18.4, 16.3 |
| drafts applied early | 299, 304, 283 | 595, 406, 352 | 1,498, 1,500, 1,448 | 10, 10, 9 | 21.5, 18.4, 16.6 |

| 50 witnesses, 1,000 changes a second | | | | | |
| --- | --- | --- | --- | --- | --- |
| before | 302, 295, 281 | 476, 363, 334 | 1,501, 1,479, 1,482 | 26, 26, 24 | 31.8, 29.7, 27.5 |
| the send queue and the gate | 291, 298, 278 | 380, 364, 361 | 1,492, 1,512, 1,464 | 26, 27, 25 | 32.0, 29.8, 27.6 |
| the second socket | 297, 285, 277 | 369, 413, 346 | 1,409, 1,419, 1,399 | 7, 7, 7 | 33.1, 30.2, 28.0 |
| drafts applied early | 266, 264, 269 | 329, 341, 342 | 1,404, 1,409, 1,388 | 7, 7, 6 | 32.4, 30.5, 28.1 |

We had expected the second socket to save CPU as well, since symbols now also gather during a round. It did not. The send queue needs a large roster to show.

**The early request for a payload saves one round trip:** 50 ms in place of 150 for a follower that is 50 ms away, in `TestAFollowerAsksForALargePayloadWithItsStatement`.
The lab's probe stands beside the leader, and gains nothing that we could measure. From certificate to probe took 58 and 57 ms at 1,000 changes a second, and 57 and 55 at 300, once each on a busy machine.

## With 2,000 processes

    bin/halden-lab run lab/scenarios/harder/busy.json --duration 22 --halden bin/halden --data DATA --out out

The two builds took turns, with timelines on. **The host took so much that only the last pair can be set beside other entries.** It had 6, 9 and 2% of the old build's runs, and 10, 6 and 0% of the new one's.

| | before, 029e96ec | with all of the above |
| --- | --- | --- |
| p50 | 2,409, 1,751, 1,372 | 2,114, 1,350, 1,016 |
| worst | 4,807, 2,430, 2,223 | 2,719, 1,803, 2,117 |
| late of 22 | 7, 0, 0 | 0, 0, 0 |
| a change's p99, s | 46, 30, 21 | 38, 22, 8 |
| KiB that a witness passed on; 105 is all changes | 55, 62, 76 | 66, 73, 109 |
| a witness's CPU | 10.0, 9.6, 10.5 | 9.3, 10.1, 10.8 |
| the leader's CPU | 755, 830, 761 | 723, 680, 687 |
| its thread's time in sending, from stamp to certificate | 404, 283, 218 | 48, 28, 31 |

The aim of 700 is missed. A witness still waits 115 to 200 for a core in each phase. And the leader sends 11 to 14 MB a statement, where the simulator sends 4.3.
We infer that it asks slow witnesses directly, which slows them further.

## What a witness spends

| % of its CPU | quiet, among 800 | 300 changes a second, among 120 |
| --- | --: | --: |
| BLS: certificates, its piece, and a relay's sums | 46 | 17 |
| applying changes | 4 | 22 |
| packets, the scheduler and the monitor thread | 16 | 22 |
| collecting garbage | 5 | 7 |
| Ed25519 | 6 | 5 |
| decoding and hashing what the stream brings | | 7 |
| writing drafts, votes and the ledger | 7 | 4 |

So only the pairing could bring a quiet witness near 3 ms. None of these was built. Their gains are reckoned from the profile, and from the unit costs of [one check](what-a-certificate-costs-to-check.md).

| | gain | why not |
| --- | --- | --- |
| verify four certificates at once | 12% of a quiet witness | Their signers differ, so each still needs a Miller loop. And most witnesses are asked to hold each certificate at once, which moves their heads. That must not rest on the authority's word |
| verify later | none | In a quiet zone the check already follows the service. In a busy one no moment is idle |
| a hint from the leader in place of the final exponentiation | 8% | New cryptography in the signing path, and a longer announcement |
| keep the message's point from signing for verifying | 2% | It would take the secret out of blst's own signing routine |
| tables for the authority's Ed25519 key | 2 to 3% | A verifier of our own |
| hash the trie's branches from padded blocks | 1.5% of a busy witness | 220 ns in place of 300, by reading SHA-256's saved state |
| collect a busy witness's garbage every 15 s | 4% | 14 MiB more |
| `sendmmsg`, or `UDP_SEGMENT` | under 1% | The kernel's cost is for each packet, and successive packets go to different peers |

## What the leader and the client spend

A quiet leader took 84 ms with 120 witnesses and 118 with 800, and a standby about half of the first. So half of the 160 does not depend on the roster.
Much of it is the lab's 100 lookups a second at the replicas, each of which waits for its own word from the leader. To share words for 50 ms in place of 5 would hold a lone reader to 20 lookups a second, so we left that.

A certificate is served 21 ms after it is made. A round trip to a standby is 6 of those, and the lab's jitter up to 20 more.

The slowest ticks of a busy zone lose 60 to 120 ms after they are served. That seems to be mostly the lab's: its 21 followers and its submitters share one heap, and all allocate at the same moment.
With its collector off, the client's slowest tenth fell from 205 to 142 ms after the certificate. With the replicas' off it did not fall. Those were single runs on a full machine.
On separate machines the client took 75 ms. Its followers pull 8 MB a statement through one tunnel, and we suspect that.

A replica hashes a payload anew for each reader. That is 1.6% of a busy leader with 21 followers, so we did not make them share a copy.
