# F330: with a replica away, the worst round is late

**How it showed.** As the cost of [F18](F18-an-honest-authority-stamped-two-statements.md)'s fix. With one replica of three dead, 500 liars, the other 1,500 at 300 ms and 10%, and 60 changes a second, 3 ticks of 12 were late in the simulator, the worst at 3,064 ms.
With all three replicas, at 50 a second, the worst took 2,084 ms.

**Cause.** A statement that only two replicas have is lodged with witnesses before it is stamped. On those paths that is one more round trip of about 1,050 ms, and [the sum](../../docs/on-time.md#the-sum) had 150 to spare.

**Tried.** The lodging runs beside the commit. If it has taken 600 ms, the round does not wait for relays, which takes the sum from 3.9 s to 3.3. Both are kept. With liars who are only silent, and a quiet zone, every tick is then on time, the worst at 2.9 s.
To stamp without lodging when it is slow would bring F18 back, since slow witnesses look just like an outage, in which a statement is most easily forgotten.

**Tests.** `a-replica-away-in-the-worst-round` in `review/findings` is expected to fail, and is played with `--all`.

**Still open.** If a replica is away or far off, or there is only one, and a quarter of the witnesses lie while all the rest are on the slowest paths that count, a statement can take up to about 3.3 s. Bring the replica back, or run five.
