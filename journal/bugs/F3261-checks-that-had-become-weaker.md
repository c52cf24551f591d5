# F3261: five checks had become weaker, and the storms missed three losses

**Found by** a model that read each change to the tests between two releases.

| what was weak | now |
| --- | --- |
| Most expected failures accepted any late tick, and so also one that was never served | Each simulation has [a bound](../../checker/findings/expected-failures), and none may skip a tick. Four that ended while ticks still waited run on until all are served. F1792's script reports the peak of memory, and no longer the first excess |
| F92 accepted a stall, and the README called it lateness | It is listed as a halt. The flood ends, and the log must go on |
| `TestAccomplices` had a quarter of its load | It has both loads. What fails at the old one is [F3260](F3260-four-ticks-a-second-overload-a-leader-of-2000.md) |
| Two checks of a moved witness stopped the log first, under their old names | They say so. Two others move a witness in a running log, and show [F2480](F2480-a-move-counts-as-a-lost-disk.md) |
| A variable of the environment let a witness prune at once, so tests did not play the default | It is gone. Checks wait ten minutes, or leave the witness too little room |

**A sixth gap: three shortcuts of the tick.** Prototypes that drop the hold, skip pairings, or leave the changes out of votes each passed 400 storms. Each does break a promise, and is now [a mutant with a test](../../lab/sim/README.md#shortcuts-that-storms-do-not-show).

| shortcut | the story that shows it | what the mutant does |
| --- | --- | --- |
| No hold | Relays drop the announcements. Just as a statement is served, the replicas lose their disks and the witnesses their power | No witness has the three certificates that were served last |
| A pairing for one certificate in four | The authority has one witness sign a window, and signs certificates that list a threshold and sum one piece | The witness's head moves to 7, it says that it holds them, and it signs statement 9. The end of a sit-out rests on nobody signing past the window |
| A vote leaves its changes to a draft | The authority has a statement signed, lodges rivals under higher ballots, and shows the certificate after a power cut | The rivals push the draft out, and the signer has lost the changes. Without rivals it finds them in the draft |

Each story needs several faults in one order, or a lie that no storm tells. A new move would have changed what existing seeds draw, so these are named tests. The storms themselves still do not show the three losses.
The first test demands today's promise. A design that lets the newest statement get another certificate fails it, and must change promise 3 first.

**The bounds.** Twelve scenarios were played with three seeds each. The longest wait of a late case moved by up to a third, so a bound is about one and a half times the worst seen.
`far-replicas-at-the-edge` first had 7 s, which was too near: five seeds take 5.0, 6.1, 6.9, 6.3 and 6.7 s at cb358474, and 7.7, 6.4, 5.3, 6.1 and 6.7 s with seats. It has 8 s. Two of the newer five leave four ticks waiting at the end, and none of the older over one: that has not been traced.
The time at which restored disks stop the log moved from 39 to 75 s, so a halt's bound only says that the log runs until the first fault.

**What a bound cannot see.** Where the fault lasts to the end of the run, its last ticks still wait. The bound allows as many as fit in the longest wait. Likewise F83 and F173 end with changes unpublished, and their bounds only say how old those may be.
