# F173: on the worst paths, changes that were taken can wait for over 16 statements

**How it showed.** A search of the liars' strategies found one of 48 that left acknowledged changes unpublished for over 16 statements, which the lab reports as a violation. They came out when the run went on. It also shows with a quarter that
swallow symbols, at 2,000 changes a second, when all other paths go to 300 ms and 10%; and at ten ticks a second, where 16 statements are 1.6 s. At one tick a second, none is late.

**Cause.** The authority holds up to 1.1 MB of waiting changes, which is a second's worth on ordinary paths. On the worst paths with 500 liars the stream carries about 50 KB a second, so that backlog takes over 20 s.

**Tried.** Two stricter limits on what is taken: a quarter of the room once a change has been left waiting, and no more than a second's least allowance while a round is slow. With four seeds of each of the two loads below, every run still failed, so neither is kept.
The changes that wait longest were taken before anything showed that the paths had turned bad, and to drop them would only make their senders wait longer. Since F13 was fixed, such a change is not confirmed before it is published, so its sender is no longer misled. A backlog that drains in 16 s on those paths would be too small for 2,000 changes a second on ordinary ones.

**Tests.** `changes-wait-at-the-edge` in `checker/findings` has ten ticks a second, and is expected to fail. With three other seeds it has 1 to 8 late ticks as well. With one tick and 2,000 changes a second, four seeds of four failed. The searched strategy itself was not kept.

**Still open.** If a very busy zone meets the slowest paths that count and many liars at once, changes that the authority has taken can need half a minute to be published. Give `halden submit` a `--timeout` that allows for it.
