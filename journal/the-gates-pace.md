# Admit changes at the gate's pace

**The problem.** At ten times the rate that it can carry, the authority should confirm four fifths of that rate, and say 429 to the rest. On three cores it confirmed a tenth to a half, and said 503 to some 100,000 changes.

**The cause.** A replica admitted changes by a fixed rate, 12,000 a second, and each could hold 12,000 short ones for the gate. Where the gate passed fewer, they waited for over the 4 s of their requests.
The leader still spent its time on them, and on their repeated copies. We first suspected the cost of refusing, but all of HTTP was a sixth of a replica's profile.

| option | |
| --- | --- |
| A lower fixed rate | It is wrong on the next machine, and in a signed zone |
| A window of open requests, by the receipts of the last seconds | It begins small, so a rush on an idle authority gets 429. A fail-over shrinks it |
| Refuse once the oldest request has waited 250 ms | In that time a flood has filled the inbox |
| **Refuse what the gate would not reach in time, at the pace that it has just shown** | Chosen, and the only one that was built |

The pace comes from the oldest change that the leader has yet to take: all that were ahead of it have been taken, by a known time. So it needs no average that can grow stale, and a fail-over, in which nothing is taken, does not count.
A token that has little waiting is exempt, as before.

## Measured

`halden dev` with three replicas and four witnesses, and a sender of bundles, all on three cores, for 12 or 15 s. **Other work shared those cores, at a load of 40 to 90 on 32,** so what the authority could carry varied from run to run.
Each pair is the changes confirmed a second when 10,000 were offered, and then 100,000. The builds ran in turn.

| build | runs | 503 in a flood |
| --- | --- | --- |
| before | 10,000 and 472; 10,000 and 2,347; 10,000 and 1,994; 10,000 and 2,703; 2,287 and 3,672; 10,000 and 5,428 | 80,000 to 118,000 |
| **within 500 ms** | 8,501 and 8,501; 6,149 and 5,669; 10,000 and 8,320; 8,144 and 4,459; 9,485 and 5,717; 7,410 and 6,086; 10,000 and 10,023 | none, but 4,568 in the run with a change of leader |
| within 1 s | 6,006 and 5,923; 9,988 and 9,805; 10,000 and 8,399 | 1,331 to 3,385 |

Five of the seven pairs keep four fifths, and the other two keep 55% and 60%. On these crowded cores the rule also refused some of the 10,000 in five runs of seven. The build before it confirmed all of them in five runs of six, and collapsed in the sixth.
With all 32 cores allowed, at a load of 80, it confirmed all of 10,000, and 10,635 a second of 100,000, with 429 for the rest.
Nothing was measured on a quiet machine, or with a flood of lone requests, each of which costs nearly 300 µs to read.

In virtual time, with a gate that passes 500 a second and 5,000 offered for 8 s, 1,676 were confirmed and 24,278 left in doubt. Now over 3,200 are confirmed, and none is in doubt.

**Refused changes passed for a slow gate.** A refusal takes seconds to become final, and its change stays in the inbox meanwhile. With 1,500 bad changes a second, the first version told the good ones to wait too, and most ticks of `TestBugBadChangesKeepOrdersAndGoodChangesWaiting` had none.
A change now counts as judged once the leader has taken a later one of the same token. That test's worst tick is 373 ms again. The runs above are of the first version.
A second reader names what is left, and has not played it. If one token sends almost only bad changes while another's are taken, its few good ones get 429, and so do the other's unless that has little waiting.
And changes that were overtaken while they wait for a slow check count as judged, so only the fixed limits bound those.
