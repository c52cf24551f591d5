# A limit in the statement

**The problem.** A zone could take 512 MiB and a batch 256, so a zone between the two could never be loaded or signed anew. Six million signed delegations take 1.8 GB.

**The design.** A statement may have a line `limit`, from 512 MiB to 64 GiB. It bounds that statement's snapshot, and allows a batch of 2.5 times as much with any number of edits.
A witness takes in a batch only within the limit of its certified head, so a replica's transport key still buys no more memory than the log's own limit. Without the line all bounds are as they were.

- **Why 2.5.** A difference removes at most the old zone, in fewer bytes than that takes, and writes at most the new one, with two more bytes for a name of at least seven.
  That was false as long as each changed RRset had its own edit: 100 empty records under a name of 193 bytes took 34 times their entry. Now one edit for the name is used where that is shorter.
- **The first zone may bring the line with it.** A log without a zone has no client to stop. Any other log waits for its operator, since clients of a1858023 refuse the line.
- **Under one key it only rises,** so replicas whose settings differ do not make it flap, and a change that one leader's gate has taken fits the next leader's statements.
- **Not in the statement after a handover,** which every leader must draft alike.

## Options

| option | why not |
| --- | --- |
| In the roster | Its format is fixed |
| A setting of each witness, told to the leader | Not built. Each volunteer would consent, but 1,400 must edit a file before a zone may grow, and no client or checker could know the limit |
| Raise the constants | Not built. One offer under a replica's transport key could then ask any witness of any log for 160 GiB |
| Split a large version into several statements | Not built. A half-signed zone would be cosigned |

**What it costs.** A thief of the authority's key can raise the limit, and then offer a batch that no witness can hold. That thief can stop the log in any case. [A change of the key](bugs/F2493-a-thiefs-limit-outlasted-the-key.md) takes the limit back.
