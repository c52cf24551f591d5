# The hold, the successor and the handover

Three things made the slowest ticks at 1,000 changes a second. All figures here are simulated ms, of one run each, unless they say otherwise. "Slower" multiplies every cost of a node's processor and disk.

## The hold

**The limit** is the round trip to the 501st nearest witness, a pairing and a sync: 45 to 50 in `steady`, with its jitter. A trace had the asks leave at 205 and the certificate served at 266. So with no faults the hold is within a third of its limit.

**The gap was elsewhere.** On 128 machines, with 200 liars among the nearest and 1,000 changes a second, it took 115 of a tick's 379, though 592 witnesses were 24 away. Mostly only the panel was asked, whose 80th is across an ocean. There were three reasons.

| the nearest were not asked | now |
| --- | --- |
| while the link had a queue of 20 ms. In a rush the stream keeps it at 35 | They are asked whenever the panel is. That is 380 KB |
| unless 542 of them were trusted, and expected to sign | Any 501 holders will do, since that count allows for every liar. So a caught liar is asked too, and so is a witness that sits out. It takes 511 that may run |
| once a statement had waited 550 ms, as after a fail-over | A successor's first statement asks them all the same, unless its lodging is slow too |

Who must answer, and what they do first, is unchanged.

| p50; the 200 nearest lie in four ways in turn | before | after |
| --- | --: | --: |
| 2,000 witnesses, 5 changes a second | 335 | 308 |
| its leader's CPU, and KiB | 264; 3,047 | 288; 3,431 |
| 400 witnesses, 1,000 changes a second, replicas twice as slow | 351 | 307 |

Liars that stall their answers leave only the panel. The limit is then its round trip.

**Tried, and not kept.**

- *The nearest among the certificate's signers.* With 400 witnesses, `liars` went from 373 to 381, `amnesia` from 282 to 286, and `quarter` stayed at 378. It leaves out just those who would fill the gap.
- *The nearest for every slow statement whose lodging was quick.* In `pestered-on-few-cores`, whose witnesses lack processor time, the last tick was then not served by the end.
- *A random 250 of the nearest 570, of whom 95% must answer.* It would halve the syncs. But it turns a certain count into a likely one, and waits for a further witness. Not built.
- *A holder that syncs before it verifies.* It would save one pairing, of 1 ms, for a new file at every witness. Not built.

## A successor on slow paths

A successor knew nothing of the paths. On the worst ones it gave the relays their try, and repeated its asks at the pace of an ordinary day. A standby now times each lodging by its leader's plans, which takes no message.

| worst tick | before | the successor knows | and a slow panel is asked twice at once | and the renewal picks its moment | and the first slow draft is sent twice |
| --- | --: | --: | --: | --: | --: |
| `failover-at-the-edge` | 3,385 | 3,059 | 3,054 | 3,043 | 3,039 |
| `failover-after-an-early-turn` | 3,452 | 3,426 | 3,083 | 2,552, and 3,411 | 2,557 |
| `failover-late-after-an-early-turn` | 3,030 | 2,831 | 2,794 | 2,775 | 2,813 |
| `failover-late-in-the-worst-round` | 2,992 | | | 3,423 and 3,465 | 2,529 |

**The second and fourth rows turned on luck.** Their leader dies as its lodging ends: in one trace it had 1,395 keepers. Its round had shown by then that the paths were slow, but the lodging went by the last lodging, and the liars' quick answers put its second ask off for 300 ms.
Now the round's slowness counts, and a quarter's answers put nothing off. A death 100 ms sooner would still cost a second lodging.

A successor that also went by a lodging which had not ended was taken out again. It gained nothing there, and would take a leader's bad link for slow paths.

**The renewal** ends the old ballot's lodging, so it waited for that, but for 600 ms at most. On slow paths that was the worst moment. It now takes over when one lodging has ended and the next has just begun.

**What stands in the way** of [F82](bugs/F82-a-fail-over-at-the-edge.md): a lodging, a round and a hold are three round trips of 750 to 950 ms. The successor's second ask of the round leaves 250 ms after the death is noticed, behind the lodging's 4,000.

**Repeats.** The same time spaces the asks to hold, the claims and the orders: none is repeated sooner than the last lodging took beyond 1.2 s, up to 2 s.
With witnesses that take 2.5 s, each was asked 11, 9 and 7 times, and is now asked at most 3 times. In an outage the last lodging was quick, so the log resumes as soon as before.

## The tick in which the leader dies

With 1,000 changes a second, waves of lost disks and slower nodes, the certificate came at 294 after a death in the round, and at 616 after one in a lodging that had gone directly. On 128 machines such ticks took 369 to 727.

One took 1,357: the dead leader had taken the marker, and its client sent that again 10 ms after the successor's draft. A successor's first draft now leaves 200 ms before its tick at the earliest, which costs that tick up to 100.

**What is left.** A client that has had an answer from a replica trusts it for 600 ms. So if the leader dies 300 to 400 ms before a tick, the changes that were sent to it miss that statement. The standbys have them, but no leader inherits a queue.

## The handover

**Why the simulator had shown nothing** of [F5533](bugs/F5533-ticks-are-slow-after-a-handover-in-a-busy-zone.md). Its handover replaces the last witness, and the real ones dropped one. The stream's groups go by index, so after a drop half of each group are strangers, and every witness looks up some 70 addresses.
With the middle witness dropped, and nodes twice as slow, the simulator showed it. The leader's thread was full for 2.5 s. It answered 4,500 lookups, repeated its claim to 1,200 witnesses whose answers it had yet to read, and wrote the orders. It also asked everyone itself, for it had begun its tree anew.
Only the tick's own asks yielded to its reading, so the lodging took 650 ms and the round 750.

| what changed | |
| --- | --- |
| The leader keeps its tree | It keeps the keys, the relays and the groups, if under a sixteenth of the witnesses are new. With 110 witnesses it asked 254 times itself for two statements, and now under 110 |
| A leader that is behind answers no lookup | The witness asks a standby |
| It repeats no claim meanwhile | For up to one more gap |
| It writes orders at a third of the pace meanwhile | A flood can bring that about, so the write is never stopped |

| the four ticks after the handover | before | after |
| --- | --- | --- |
| 2,000 witnesses, all nodes twice as slow | 1,470, 1,533, 1,277, 1,275 | 609, 395, 322, 288 |
| 700 witnesses, replicas six times as slow | 2,438, 2,429, 2,224, 2,305 | 826, 347, 315, 955 |

The four changes were not timed apart, and in those runs the write yielded altogether. With the last witness replaced, the first row's ticks had been 694, 472, 622 and 419.

**What is left.** The stream carries little for two seconds, until the new groups have met, so a change's p99 was 4.3 s. Groups that go by name would end that, and take a new version of the protocol.
