# No connections

## The problem

After [the first round of work on the transport](transport.md), QUIC carried almost nothing. It was there for its handshake,
and the handshake was behind most of our worst ticks. One costs the two ends about 4 ms, as much as a whole statement costs a
witness, and they come in storms exactly when there is no time for them: 500 witnesses restart, 90 relays are replaced, or
500 liars come back from being shut out. In a profile of `bursts` on a machine that was a quarter taken by other work, QUIC
and TLS were about a fifth of all processor time and BLS a tenth, and that run never recovered.

We had been tuning around this: patient dials, signed letters for the start-up sample, leaving slow relays in office, one new
friend a second. Half of the transport existed to nurse connections through cuts and restarts.

## What a handshake was for

| it gives | needed? |
| --- | --- |
| the peer's public key | no: it is in the roster |
| forward secrecy | no: everything that nodes say is public |
| freshness | hardly: machines already expect repeats, and what matters is signed or names a nonce. Raft is the exception |
| proof that the peer is at its address | only before sending much |

## Options

| | a new peer costs | first message | |
| --- | --- | --- | --- |
| QUIC, as it was | about 4 ms for both ends, and goroutines and timers while it lasts | after a round trip | measured |
| QUIC with resumption | less, but only for peers that have met, and only if tickets outlive a restart | | not built: new relays and samples are strangers |
| a Noise handshake | several X25519 operations at each end | at once | not built: it buys forward secrecy, and brings back sessions that can be lost |
| every packet signed | nothing, but 50 µs to check each packet | at once | the letters did this; too dear for 2,000 pieces |
| **a static key for each pair** | **62 µs at each end** (`BenchmarkMeeting`) | **at once** | chosen |

The last is NaCl's box, which DNSCurve uses for the same reasons: X25519 between the two roster keys, HKDF over both names for a
key in each direction, and XChaCha20-Poly1305 with a nonce that cannot repeat. All three come from Go's libraries.

That left QUIC with only the large messages of catching up and Raft. Keeping it for those would have kept the certificates, the
gate and the dialler, and a handshake in the way of every restarted witness. Instead those lanes repeat each shard until a receipt lists
it (`resend.go`, 200 lines). The package is about a quarter shorter, and quic-go is no longer a dependency. The QUIC transport is
whole at `12ef3dc`.

## Numbers

One link with 1% loss and up to 10 ms of jitter:

| | QUIC | now |
| --- | --- | --- |
| 1.6 MB at a round trip of 10 ms | 1.40 s | 0.79 s |
| 1.6 MB at 150 ms | 11.7 s | 4.9 s |
| a small message meanwhile, p99 at 150 ms | 197 ms | 87 ms |
| first answer after a cut of 45 s, p50 / worst of 20, asking once a second | 1.34 / 1.71 s | 0.71 / 1.16 s |
| the same after 5 s | 0.74 / 1.77 s | 0.71 / 1.97 s |

At 2,000, with other changes landing between the two runs:

| | QUIC | now |
| --- | --- | --- |
| a witness's memory in `steady` | 10.8 MiB | 8.8 MiB |
| the leader's in `bursts` | 298 MiB | 68 MiB |

[The third results](the-third-results.md) have the waits.

## What it gives up

- **A stolen key reads the past,** and lets the thief pose as any peer to its owner. The first is harmless. The second gains nothing
  over the signing key, which is in the same file.
- **A node that has restarted, or forgotten an idle peer, can be shown a recording.** Between replicas that is not good enough, since an old
  acknowledgement could speak for a disk that has since been rolled back. They accept nothing from a peer until it has answered a ping.
- **Congestion control is crude.** The window of the resending lanes holds up to a loss of about 20%, which is unfair to TCP on a shared
  bottleneck. It is at most 130 KB a round trip, and carries only what was asked for.
- **Reflection.** A handshake proved the address. Now an unproven one gets a ration, and a ping proves it when that runs low.
- **It is our own.** The primitives are not, but the packet format, the replay guard and the resending are.

## Wrong guesses

- That "use a library for the transport" was the cautious choice. We ended with more code to keep QUIC from hurting than it took to do without it.
- That a pong could retire all earlier pings. A test in which the peer was heard from two addresses lost its measurement of the round trip that way.
- That a recording could do no more than be delivered twice. [A review](review-of-the-second-design.md#findings) used one to divert a peer.
