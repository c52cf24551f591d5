# What a packet costs

*The gathering of packets and the single write for many have since been [taken out](what-earns-its-place-around-the-runtime.md). Gathering
[came back](what-a-busy-witness-costs.md) for the stream.*

A batch of 1.2 MB for 2,000 witnesses is two million packets, each of which passes the kernel twice in the lab. All figures
are from one virtual machine that was busy with other work.

## Many packets, one write

A message's packets are of one size and go to one peer, which is what Linux's `UDP_SEGMENT` asks for: they pass the network
stack as one, and are cut apart at the last moment. The lab's switch asks for them uncut (`UDP_GRO`), and then delays, loses
and meters each on its own. One sender, runs of eight packets of 1,300 bytes to 45 receivers that did not read, twice each:

| CPU a packet | the sender | the switch |
| --- | --- | --- |
| a write for each | 6.5, 5.5 µs | 10.3, 9.6 µs |
| a write for each run | 1.0, 0.9 µs | 7.6, 7.0 µs |

If the kernel, the device or the path refuses a run, its packets go one by one. The switch cannot deliver in runs, since
jitter has scattered them. For the same reason nodes do not ask for uncut runs: it would take buffers of 64 KB, and gain only
on paths that keep packets together.

## Waking for packets that leave

`strace` showed the poller waking after every write. Go asks to hear when a socket has room, and a UDP socket says so
whenever a packet has left. So the socket is taken out of Go's poller and put behind an epoll instance of our own, which passes on
arrivals only (`bell_linux.go`).

## Letting packets gather

That also lets the reader turn deaf for 2 ms, as a network card does, when a message lacks several packets or three have come
within 4 ms. We expected much of it for witnesses, and were wrong. In a trace, 15 packets of proposals took 5 wake-ups. But
no CPU was saved, we think because only the first wake-up finds cold caches, and setting a timer is not free. Pairs of small networks, side by side:

| ms of CPU a statement, without / with | the mean witness | the leader |
| --- | --- | --- |
| 50 witnesses, 50 changes a second | 8.43 / 8.23 | 98 / 81 |
| 30 witnesses, 50 changes a second | 8.06 / 8.07 | 120 / 112 |
| 30 witnesses, a batch of 1 MB | 8.93 / 8.94 | 57 / 51 |

It stays for the leader, where each wake-up roused a second thread. 5 ms did no better than 2 in those small networks. With 2,000
witnesses [longer waits do pay](the-leaders-wake-ups.md), at the right moments.

## Left alone

Between two transports in one process, a packet of a chunk takes 7 µs from `Send` to the inbox. Of that 37% is the kernel, 26%
XChaCha20-Poly1305 and 8% allocation. For a batch, that is 2 ms of cryptography a witness, beside 18 ms for applying it.
AES-GCM is quicker, but its short nonce would need a key for each of a peer's lives, and we did not think that worth it.
