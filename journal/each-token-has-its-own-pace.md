# Each token has its own queue at the gate, and its own pace

**The problem.** [The gate's pace](the-gates-pace.md) turned an overload into 429 for one token. With several, many changes got 503 after 4 s ([F5086](bugs/F5086-an-overloaded-gate-confirms-nothing.md)), and one token's bad changes got another's a 429 ([F5530](bugs/F5530-one-token-can-crowd-out-another.md)).

**The rule.** Tokens take turns at the gate, one change each. So a token's wait follows its own queue, and a replica can hold each token to the pace that this token has just had. No token is exempt: one that sends little has little waiting.

A token's short changes pass a crowd of its longer ones, so they have a pace of their own. With one pace for both, a takedown got 429 in an overload that it would not have waited for.

That pace comes from the oldest change that no later one has passed. A token that mixed slow and quick changes hid its slow ones from it. So the gate lets at most 128 of a token's changes be passed, unless a batch holds them up.

| option | |
| --- | --- |
| The gate says 429 when a token's queue is too long | Not built. A second copy that is already on its way could be taken after that 429, which promises that the request did nothing |
| A second pace, for the changes that were passed | Not built. A standby cannot tell a slow change from one whose refusal is not final, so it would have to allow 2 s of the request's 4 |
| A new message from the leader, with its pace | Not built. It needs a new version of the protocol, and says nothing that the feed does not |
| **Turns and a pace for each token** | Chosen |

## Measured

Three replicas, four witnesses and an open-loop sender of bundles shared twelve cores **with other work, at a load of 80 to 110 on 32**. The zone had 100,000 delegations. Each figure is changes a second over the last 8 s of 12, in one run.
A slow change is to a name with 60 KB of records.

| offered | before: 200, 429, 503 | after |
| --- | --- | --- |
| three tokens, 5,000 slow ones each | 1,760; 11,842; **1,397** | 1,204; 13,796; 0 |
| one token, 5,000 slow and 5,000 quick | 1,854; 3,084; **5,050** | 2,238; 7,751; 0 |
| 3,000 good ones, beside another token's 3,000 bad ones | 2,207; **805**; 0 | 3,012; 0; 0 |
| 100,000 to many names | 6,049; 94,012; 0 | 4,247; 95,815; 0 |
| 30 of another token beside each of those floods | all confirmed | all confirmed |

The counts of receipts moved with the machine's load, and say little about the change. Before it, a third of the leader's thread went into reordering the list in the first row.

In virtual time, five tokens offer 1,000 changes a second each to a gate that passes 500. Of the 4,000 that it can pass in 8 s, 1,607 were confirmed, and 14,260 were left in doubt. Now over 3,200 are confirmed, evenly, and none is in doubt.

## Where the gate's time goes

With one token offering 10,000 a second, on the same crowded cores, 7,840 and 8,242 a second were confirmed to one hot name, and 6,432 and 3,998 to many names. The second of each pair was at a load of over 200.
A change takes the gate about 55 µs. Two fifths of that apply it, mostly to hash its two paths in the trie, and two fifths are the rules, of which none stands out. So one core passes about 18,000 a second, and the stream is the narrower place with 2,000 witnesses.

Three wastes were taken out, and not timed by themselves: the reordering above; a look at every waiting change for each change to a signed zone; and the parsing of each queued change twice a second, which was 7% of the leader's thread in an overload.
The gate's trie also used to lose its shorter runs whenever a large zone was saved.
