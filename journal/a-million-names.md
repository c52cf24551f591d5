# A million names

## The problem

With a zone of a million delegations (113 MB), `halden dev` took 91 s to its first statement. In `harder/million` a witness
took 410 MiB, 16 to 25 ticks were late, and the batch of 21 MB took over a minute.

All times here are from a machine that other large runs were using, with its cores 60 to 86% busy. They overstate, and vary.

## Memory

We expected to have to compress the trie. But a witness that has only loaded the zone takes 147 MiB. The rest had three causes.

- **The collector's setting.** Go keeps as much spare as its trigger allows, and ours was 150%. It is now at most 48 MiB
  away, and never under 25%. Free memory over that is given back.
- **Serving a joiner.** A new node asks two dozen peers for the first batch. Each read all 115 MB, hashed it twice on the thread that
  signs, and kept it for half a minute. Now they hash the file in the background, keep 1 MB of hashes, and read each chunk when it is
  asked for. A node that fills such a hole writes the batch in the background too.
- **A batch leaves crumbs.** One that touches 125,000 names replaces about three quarters of the trie's runs. Go moves nothing, so
  we reasoned that the other quarter kept the old pages: 170 MB were live in a process of over 300. Such a batch now copies the rest too. That
  gained less than we hoped. Afterwards 177 MB were live in 251 MB of pages, and we did not find out what shares them.

| run of `harder/million` | a witness, MiB | a replica, MiB | late ticks | worst wait, ms | the batch, s |
| --- | --- | --- | --- | --- | --- |
| with the collector's setting | 303 | 981 | 0 | 2,389 | 39 |
| and batches served from files | about 320 resident | about 700 resident | **8** | 4,827 | 51 |
| and the crumbs copied, and the quicker copy below | 282 | 583 | 0 | 1,139 | 27 |

The eight late ticks came when six witnesses were wiped while the batch was still being sent. The lab's switch was itself up to 758 ms late in
that run, so we cannot say how much was Halden's. In the last run the batch was over before the wipe, so that case was not tried again.
For a dozen statements after such a batch, a witness holds both tries, and about 410 MiB.

## The simulator had hidden the slowest part

It gave that batch 10 s, and processes 39. Half of those went by before the change was even acknowledged. The simulated client had offered it to
another replica every 250 ms, at no cost, so the replicas never copied it from each other. A real client waits. With that mended, for 10 MB:

| | acknowledged after, ms |
| --- | --- |
| as simulated before | 681 |
| with a client that waits | 11,865 |
| 24 chunks on their way between replicas, instead of 8 | 4,069 |
| a chunk counts as lost once a later one has come, instead of after a second | 1,653 |

## Starting

| | before, s | after, s |
| --- | --- | --- |
| loading the zone's file of 189 MB | 14.5 | 6.4 |
| making the first change of it | 1.4 | 0.05 |
| `halden dev`, to its first statement | 91 | 16.6, and 28.4 with every core busy |
| a witness is killed, and signs again | | 1.0 and 1.4 |

The loader parses on one goroutine and encodes on another, into blocks without pointers. Parsing is most of what is left. Cutting the file up
would need a second lexer for parentheses, `$ORIGIN` and inherited TTLs. `halden dev` parses once for its three replicas, and hands a large
first batch to its witnesses as a file, which each checks. A real network must send it, at the pace of its links.

The snapshot is saved less often as it grows: after a quarter of its size in changes, or every 600 statements for each 8 MiB. It is synced
every 4 MiB, so that a vote's sync has no more than that ahead of it. We did not measure that alone.

## Left as it was

- **Applying changes.** A second of `harder/busy` takes 1.8 ms, of which 57% is the SHA-256 that the format asks for.
- **A wiped replica** applies the first batch on the thread that also runs Raft, and stalled for 2 s. The other two went on.
