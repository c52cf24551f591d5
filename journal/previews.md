# Previews

*Overtaken: all changes now take [one path](one-path-for-all-changes.md).*

## The problem

With 50 changes a second, a proposal has 16 kB. Such rounds took 300 to 350 ms on a quiet machine and 350 to 460 on a busier one. In
the same runs, the ticks whose changes were held up behind a batch took 250 to 290. Three things make the difference:

- a relay needs 70 ms to send 16 kB to 45 members;
- applying it was half of a witness's work before it could sign, 0.9 ms, and in the lab 2,000 queue for 30 cores;
- it is too large for two relays, or for asking a group directly. So when relays died 300 ms into a round, as they do in `bursts`, the tick took 650 to 1,120 ms.

## The options

| | what it would save | |
| --- | --- | --- |
| a quicker `Apply` | a fifth of the 0.9 ms | done, and not enough |
| each relay sends to half of the group | 35 ms, at the end of the group | not built: it leaves the processor's share |
| the spare relay collects pieces too | the death of one relay | not built: the busiest relays are the two of one group, and they die together |
| probe the relays when a round is long | 100 ms, after a death | not built: by our sums the tick would still take 540 ms |
| **send the changes ahead** | nearly all of it | built |

## What it is

160 ms before a tick, if there are 5 kB of changes, the leader sends them down the tree: one relay a group, and the other if that does not acknowledge.
Each witness applies them to its newest snapshot, on the side. At the tick the leader makes the statement as before, from those changes and all that have
come since. Groups that had the preview get a proposal with only the rest, which is small enough for both relays and for direct asks. The
others get the whole.

**No statement exists before its tick.** There is no root, no stamp and no entry in Raft's log, and a change that arrives a millisecond before the tick is
in it. This is what the design already does with a large batch.

**Nothing rests on a preview.** A witness joins it to the proposal's part, checks the digest in the statement, and stores the whole. If that fails, it fetches the changes, as it
would for a relay that had garbled them. The preview is signed only because a witness does not know who its relays are just now, and any liar could otherwise
push it out.

## What it gave

Relays were killed every five seconds, 300 ms after a tick, with three batches: 50 s of 2,000 processes, once each. The host stole 4% in the first run and 1% in the second.

| ms | ticks before the first fault | p50 | the nine ticks with a kill: median, worst | a witness's CPU | the leader's KiB |
| --- | --- | --- | --- | --- | --- |
| without | 326 to 354 | 415 | 441, 1,633 | 7.1 | 6,868 |
| with | 263 to 265 | 317 | 290, 657 | 7.3 | 5,279 |

The tick *after* a kill is now the slow one, at 340 to 470 ms. Groups that lost both relays have no preview, and wait for a stand-in to carry the whole.
Appointing one during the preview would mend that. We left it, because relays that are only busy with a batch would be dismissed too.

The 1,633 was another fault. The scouts had been slow for a moment, which moved every deadline by a second, and the round sat at 1,380 signers with nobody
left to answer. A round that is nine tenths done and has heard nothing for 90 ms now loses that excuse.

## What it costs

One more wake-up and one signature check for each witness, on a busy zone only. A relay that acknowledges a preview and drops it costs its group one round trip.
There are no previews when ticks are under half a second apart, or while rounds are slow.

## How it is tested

No seed of the simulator had enough changes for a preview, so those from 1,000,000 on now do. Two of the first 2,500 failed. In both, the authority began
to lie between a preview and its tick, and the lab's liar gave the recorder only the proposal's part of the changes. The witnesses had the whole. The liar now
joins the two, and goes on sending previews while it lies.
