# Getting out of QUIC's way

*Overtaken: there are now [no connections](no-connections.md), and no QUIC.*

The design asked for QUIC throughout. This is how the messages of an ordinary statement came to bypass it, as of `12ef3dc`,
whose files it names. [The rest went later](no-connections.md). All figures are from one 32-core virtual
machine that was busy with other work, so compare them only within a table.

## Waking up is the cost

We expected to count cryptography. But a witness sleeps between packets, and each wake-up finds cold caches. A bare
transport that received two messages and sent one each second, 45 processes of each kind at the same time:

| CPU a second | a member | their relay |
| --- | --- | --- |
| QUIC, the standard library's socket calls | 2.69 ms | 19.8 ms |
| QUIC, raw non-blocking calls | 1.57 ms | 14.6 ms |

Every ordinary system call wakes Go's monitor thread, which then naps 20 µs at a time. `calls_linux.go` keeps it asleep.
Syncs and pairings still wake it, so `halden dev`, the lab and the units in `deploy/` give nodes timer slack.

The next cost was QUIC's own: an acknowledgement 25 ms after each message wakes both ends again, and a packet crosses three
goroutines. So the Datagram lane and proposals became **express packets**, sealed with keys exported from the connection's
handshake, and the transport's timer now rests unless something is under way. `steady` with 100 witnesses, the three
versions side by side, once, for 25 s:

| CPU a statement | mean witness | leader |
| --- | --- | --- |
| QUIC datagrams and streams | 10.3 ms | 186 ms |
| express packets | 7.9 ms | 115 ms |
| and timer slack | 6.9 ms | 102 ms |

The price: a record layer of our own (AES-GCM, a counter and a replay window, `express.go`), no congestion control for those
messages, and nothing retransmits a lost proposal but the tree. One of three or more packets gets a parity packet, or
[several on a long and lossy path](loss-is-not-slowness.md#a-busy-zone-on-long-paths).

## Loss and reordering: one connection is enough

We feared that 10 ms of jitter would be taken for loss. quic-go v0.66 stops counting reordered packets after the first
false alarm, and undoes the cut in its window; what remains is Reno at 1% loss. `BenchmarkBatch`, 1.6 MB, 1% loss, 0 to
10 ms of jitter. The small messages were QUIC datagrams on the same connection then:

| round trip | connections | the batch | a small message meanwhile, p50 / p99 |
| --- | --- | --- | --- |
| 10 ms | 1 | 1.40 s | 13 / 22 ms |
| 10 ms | 4 | 0.41 s | 12 / 26 ms |
| 150 ms | 1 | 11.7 s | 97 / 197 ms |
| 150 ms | 4 | 2.4 s | 91 / 718 ms |

Between replicas in one region, a second saved on the daily batch was not worth a pool of connections, and Raft's small
messages now bypass the window anyway. Replicas on different continents would want one.

## After a cut

QUIC doubles its retransmission timer, and sends nothing else once its window is full. So the transport watches for
acknowledgements, holds messages back when they stop, and sends 17-byte probes until one is echoed. `BenchmarkHeal`: 20
links of 200 ms, asking once a second on a stream (before express packets), time from the end of the cut to an answer:

| cut | QUIC alone, p50 / worst | with probes |
| --- | --- | --- |
| 5 s | 1.07 / 1.97 s | 0.74 / 1.77 s |
| 45 s | 1.52 / 44.7 s | 1.34 / 1.71 s |
| 100 s | not run | 0.91 / 1.27 s |

quic-go does not say what has been acknowledged. Packets from the peer are no sign, since they also arrive over a one-way
cut; a new round-trip sample is. That can be the sample of an earlier message, which a test found, so a blocked writer and
unanswered retransmissions count too. Another test found that a restarted peer ignores packets of 42 bytes or fewer instead
of resetting them, hence the long connection ids.

## The first start of 2,000 never ended

Each starting witness asks 32 peers, which made 64,000 handshakes. We had made dials give up after 2 s, and took any mute
connection for broken; on a saturated machine both turned slowness into more handshakes. `halden dev --witnesses 2000`,
time to the first statement, one run each, with other changes landing in between:

| | |
| --- | --- |
| as first written (root zone) | none in 130 s |
| patient dials; a connection is given up only after probes were *lost* (example zone) | 31 s |
| the sample in signed letters, with no handshake; witnesses at a lower priority (example zone) | 12 s |

A later run, with a quarter of the processors stolen by the host, published once and then stalled: replicas were deaf for 3
to 6 s at a time. We suspected the transport's single lock, behind which each of the leader's sends queued with 2,000
readers, and gave every peer its own. We did not isolate that cause. Nodes now log such stalls.

A replica accepts 2,000 simultaneous handshakes in 0.8 to 0.9 s with all cores (4.4 to 5.1 s of CPU, most of it the
scheduler's, we think) and in 2.5 s with one (2.1 s of CPU). The connections then took 64 MB of heap and 30 MB of stacks.
