# A simulator that pays for its work

## The problem

The simulator was about to judge a path for 1,000 changes a second, and it could not be believed at that load.

- It charged for signatures, messages and syncs, but hashing and applying changes were free, and work in the background
  was over the moment it began. A batch of any size cost a witness nothing.
- Its log began with 20 names, because each node held its own zone. With a batch of 10 MB it ran out of memory at 109 GB.
- It applied loss and jitter to whole messages, and its links had endless queues. The lab drops what would wait 100 ms.
- It never charged for the Ed25519 signatures on addresses, and spent 15% of its own time checking them.

## Sharing

We wanted each node to be charged, and the work to be done once.

- **A hook inside `snapshot`** would have caught every caller, but that package is what verifiers trust. **A global** would
  not do, since seeds run side by side. So `core.Env` has a `Work`, beside its `Crypto`. The zero value just does the work.
- **Equal bytes are found by their length and their two ends,** and then compared. Hashing them to find them would have cost
  what we meant to save. Results are remembered by the address of that one copy.
- **Disks.** Each witness writes the same payload at another offset, behind a header of its own, so neither pages nor whole
  writes are equal. A write is cut where its own bytes say, about every 12 KiB, and a file is a list of such pieces.

## Work in the background

Running it as a coroutine that sleeps through its costs would be most exact. But it holds the ledger's locks, on which the
one thread would then wait for ever. So the work runs at once, its costs are added up, and the `Job` that `Background` now
returns is done only when they have passed. What it writes is therefore on the disk early. On a witness it shares the one processor.

## The prices

`BenchmarkCosts`, on a shared AMD EPYC. We first meant to charge for applying by the byte, but:

| changes | ns a byte |
| --- | --- |
| a second of `steady`, `busy`, `registry` (zones like the root) | 71, 19, 11 |
| a second of `migration`, `million` | 45, 51 |
| their batches | 11, 25 |

Few changes in a large zone each have a long path to themselves. So the price has two parts: 8 ns a byte, and 0.7 µs for each such level.

## What came of it

With the tree and the batches of that day (commit fa263eb), at 2,000 witnesses, on a machine that others were using too:

| | before | after |
| --- | --- | --- |
| 30 s of `steady` | 18 s, 2.1 GB, with 20 names | 15 s, 1.0 GB, with the root zone |
| its median wait | 240 ms | 244 ms |
| `migration` | out of memory | 136 s, 5.6 GB; the batch took 32 s |
| 15 s of `registry` | | 36 s, 1.5 GB |

The event heap became a wheel, and the heap asks for huge pages. We did not measure either alone. What remains is flat: each
delivery visits a witness that has left the cache. Running nodes on several cores would be the next gain, and we did not try it.

**One test noticed the whole zone.** `TestOverloadPasses` puts 400 witnesses on one processor, five sixths busy, and restarts 100.
With the root zone to load, ticks took up to 3.8 s. That is true of such a machine, and was never that test's question,
so it now asks for 20 names, as it always had.

Still missing: the garbage collector, and any reading from the disk.

**Later,** with the stream, 10 s of `registry` were 12 million packets, and took 159 s and 6.9 GB. And the simulated client turned out to
[hide the slowest part of a large change](a-million-names.md).
