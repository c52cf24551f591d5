# A review of previews and pacing

*Overtaken: all changes now take [one path](one-path-for-all-changes.md).*

After `c01b0e9` the leader began to send previews, to pace its volleys and to pad large proposals, a replica learnt to keep to one processor,
and the snapshot's planner was rewritten. A reviewer who wrote none of that read it up to `ebf73b8`, and judged every change to a test. This was
reading, unit tests and small simulations, with no real processes.

**Nothing was found that breaks a promise of safety.** One fault was found that costs time.

## A quarter could make rounds remote

A large round is remote, and goes to every witness directly, if over a fifth of 32 probes are late alike. But 500 liars are a quarter. They need only answer
probes late, and can go on signing on time. Slow paths to a quarter that no round needs would look the same. With 2,000 witnesses and 16 kB of changes, on virtual time:

| a quarter answer probes | remote rounds, of 15 | the leader's proposals, a round |
| --- | --- | --- |
| on time | 0 | 1.2 MB |
| 400 ms late | 9 | 28 MB |
| 3 s late | 12 | 35 MB |

By our sums a remote round then fills a link of 1 Gbit/s for a third of a second, and one of 100 Mbit/s for longer than the promise. It also stops
previews for five seconds, and its deadlines are stretched by a delay that the liars choose.

More probes would not do, since a quarter is over the limit in truth. The remedy is the rule that loss already has: **unless over half of the probes are late, a round
must have dragged first.** The delay is also capped at `longestSlack`. With that, none of the 15 is remote. The two `busy-*-degraded` scenarios, at 120 witnesses and with four seeds each, had worst
waits of 1,446 and 1,790 ms, against 1,435 and 1,836 without. Liars that do make a round drag can still set off a run of remote ones.

## What held

| | why |
| --- | --- |
| A preview cannot change what is signed | The joined changes must have the statement's digest. The head start is used only on the same checkpoint, with no batch before it, and for a prefix that applied by itself, and so ends between two changes. The root is compared as before, and the vote stores the whole |
| A preview cannot reorder or lose a change | `Continue` goes through the same `choose` as everything else, and only a committed statement takes changes from the agenda. It had no test of its own, and now has `TestPreviewsKeepTheOrderOfAcknowledgement` |
| Forged and replayed previews | Each costs a signature check and is charged for. What the authority signs cannot be read as a checkpoint |
| The sync that gives up its processor | Only a raw system call, which cannot grow the stack, lies between the runtime's two calls. It passes no pointer, and `EINTR` is retried. It rests on two names that Go does not export, so each new Go needs its test. It has [since been replaced](the-queue-before-an-idle-disk.md) |
| The snapshot | Numbers are still refused if they are too large or not the shortest. Keys that start alike are compared whole. The byte that a leaf's hash borrows is in a run that nobody else has yet |
| Parities | A message of no shards, or of over 256 frames, is refused before anything is divided or indexed. Within that, no factor divides by zero |
| The log's reused frame | Its tail is cleared, so no old record reaches the disk |
| Lists | At most 64 elements are made ahead, and no more than there are bytes left |
| No keep-alives to replicas | Hellos are at most 26 s apart, and keep-alives were up to 28. As before, losing one can let a router forget |

## Small things that remain

- A preview may show witnesses a change that is not committed yet, and that a fail-over then drops.
- If every round ends within 25 ms before the next begins, no offer of a batch goes out. That needs an interval of under 375 ms, and almost no jitter. Seed 4402 then did just that, and never handed over to its new roster; in seed 27616 an acknowledged batch was never published. So it was no small thing, and is mended. Offers no longer wait where rounds are under 700 ms apart.
- The first offers of a batch now go to 900 of 2,000 witnesses, not 448, however strained they are.
- On one processor, only `fdatasync` lets go of it at once. Another call that blocks keeps the replica waiting for up to 20 ms.

## The tests that changed

| test | change | verdict |
| --- | --- | --- |
| `TestOnlyChangesToTheSameNamesWaitForABatch` | those behind the batch must be in the next statement, not the same | **As strict:** the same fault and limits, and one exact number. What it pins is a tick slower, by design |
| `TestStrainSlowsTheOffers` | starts from 900 offers, not 448 | **As strict** about strain: still 200 more at most. The total that passes rose from 648 to 1,100 with the setting |
| `TestLulls` | the new bounds; one input moved from 800 to 850 ms | **As strict:** exact values, on the same sides of each bound |
| `FuzzShards` | three lanes, 60 seeds a size, and up to 248 shards, not 250 | **Stricter.** No real message has that many |
| `FuzzFrames`, `TestAgainstModel`, `TestReaderWakesWhetherOrNotItDozed`, `TestSeeds` | a third lane; keys that start alike; a longer doze; busy seeds besides the old | **Stricter** |
| `TestAnyScheduleGivesTheSnapshotOfAcknowledgementOrder`, `TestUnfinishedMessagesAreBounded`, `TestOneWriteArrivesAsPackets`, `TestLogOfAnotherVersion`, `FuzzLog`, `help.txtar` | arguments, and the protocol's name | **As strict** |
| the authority's test network | padded proposals count as datagrams | **As strict** |
| the simulator | parities as the transport counts them; a probe waits in its sender's queue | **As strict** for the old lanes, and truer for probes |
| the lab's switch | packets are dealt to shards by sender and receiver | **As strict:** a node's link is still one queue, under a lock. It takes away lateness of the switch's own, so figures from before and after do not compare |
| the lab's liars | a swallower swallows previews too, after acknowledging them | **Stricter** |
| the lab's cheating authority | sends no previews | **As strict** as before. Cheating by a preview is left to `TestAPreviewCannotHideAChange` |
| the CoSi rival | its leader sounds no witnesses | No check changed. It stays the tree that it was |

## Is the speed honest?

No check and no sync was dropped, and nothing reads the scenario. Previews come nearest to starting a statement before its tick: they are timed by the tick, carry
its number, and move the sending and applying of most changes to before it. We judge them to be allowed. Until the tick there is no statement, stamp or entry in Raft's log,
nobody is bound, and a change that comes after the preview still rides. That is what the design asks for with a large batch. But figures for a busy zone
should say that previews are in them, and [what they are without](previews.md#what-it-gave).
