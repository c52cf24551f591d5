# Many signatures by one key

**The problem.** A zone of 6 million delegations has 7.2 million ECDSA signatures. At 130 µs each, that is 16 minutes of CPU at the gate, at each standby, and again at each resolver.

**The design.** They are all by one key, so [`p256.go`](../internal/dns/zone/p256.go) makes a table of that key's multiples, and one of the generator's. A check is then a sum of 52 points, with no doubling.
The sums of 64 names are added up side by side in affine coordinates, so six inversions serve them all. Nothing is random or merged: each signature gets its own exact answer.

It only ever says that a signature is true. One that it does not prove goes to `crypto/ecdsa`, and so do the first 256 of each change, since a table takes 35 ms to make.
So the cases in which the formula for two points fails are only noticed, and never handled. The field's inversions and the scalars are gnark-crypto's, which BLS already uses. The table below is with its products too: [those made for P-256](one-layout.md) take half the time.

| on a busy Xeon, one run | µs a signature |
| --- | --: |
| `crypto/ecdsa` | 134 |
| 64 at a time | 27 |

**The roofline** is 51 additions of six multiplications each. gnark's take about 45 ns there, in pure Go, which makes 14 µs. The rest is subtractions, the scalars and misses of the cache.

| option | why not |
| --- | --- |
| The same tables with `filippo.io/nistec` | Not built. Its only addition also doubles and selects, in constant time: about 34 µs by arithmetic, and a new dependency |
| One random sum of many signatures | ECDSA's leave out the sign of a point, so they cannot be summed |
| Digits of 12 bits | Not built. 43 additions for 51, with tables of 5.8 MB for 1.7 |

A test holds 2,148 true and spoilt signatures against the standard library. Other algorithms are checked as before.
