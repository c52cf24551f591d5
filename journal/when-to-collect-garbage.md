# When to collect garbage

## The problem

A witness used to set Go's trigger to 25% of growth, and to 80% once the log was busy. Go starts a collection in whichever allocation
crosses the trigger, and nearly all of a busy witness's allocations are made between a proposal and its piece. So that is where the
collections began, and the proposal paid for them: in a profile of 2,000 witnesses, helping the collector and its write barriers
were 8% of preparing a batch, and `gctrace` showed one or two collections during each batch, when nearly everything is live.

And 80% was dear in another way. In `bursts` a witness grew from 8.5 to 17.5 MiB, and on our virtual machine a page that
has not been touched before can cost far more than the work that is done in it.

## What we did

We had assumed that a collection was too dear to have more of them. `gctrace` put it at 2 to 4 ms, since the snapshot is
[mostly bytes](the-snapshot-trie.md). So the witness now starts them itself, shortly after a certificate, when garbage has come to a fifth
of what is live. Go's trigger is moved out to 150%, where a batch does not reach it. There is no busy mode any more.

Small networks, 50 changes a second and the large batch, each pair side by side for a minute:

| | memory of the mean witness, MiB: before, after | ms a statement: before, after |
| --- | --- | --- |
| look every 4 to 8 s, Go's trigger at 80% | 14.7, 13.5 | 8.2, 8.0 |
| every 2 to 4 s, 80% | 14.5, 12.7 | 6.6, 6.6 |
| **every 1 to 2 s, 150%** | 14.7, 13.1 | 7.1, 6.9 |
| the same, in `steady` | 8.6, 9.0 | |

The last two rows also have the quicker `Apply` on the side of "after". We chose 150% although it keeps a little more: in the trace that we read,
it was the only one in which Go never started a collection itself.

The saving is smaller than we hoped, because most of the growth is not garbage. At its peak a witness holds the zone before and after the
batch, the batch, twelve recent snapshots and its unsettled votes: between 6 and 7 MB.

## Left alone

The ledger and the signing record also leave about 40 kB a second in the page cache on such a log, and each batch its own size. Telling the
kernel to drop those pages would make a restart read them from the disk, and we did not measure whether it would pay.
