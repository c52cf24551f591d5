# Saved indexes

**Problem.** The gate judges a change by indexes of the zone: the chain of NSEC3 records, the dates of signatures, and who relies on which name server. They were only in memory.
After all replicas had restarted, no change was taken until the leader had read the whole zone and checked its signatures ([F2701](bugs/F2701-a-restarted-leader-checks-its-zone-first.md)).

The indexes are easy to write, since their leaves are flat bytes. The difficulty is that a step from them needs their zone too, and the ledger keeps only its newest.

| option | why not |
| --- | --- |
| Save them with each of the ledger's checkpoints | A checkpoint writes only the pages that are new, and comes at every statement during a lap. The indexes would be written whole each time |
| Keep the indexes in pages, as the zone is | The right way if they outgrow memory. It needs a second kind of page, with laps of its own |
| Keep the ledger's old checkpoint until the indexes are saved again | The laps could not free its files, so a replica would need room for another zone |
| Save them only when the replica stops | That does nothing for a crash or a power cut, which is when all replicas restart |
| **Save them now and then, and append the old records of each name that changes** | chosen |

At a start, the replica applies those old records to the ledger's zone, newest first. If that gives the root in the indexes' file, it has their zone again, and goes forward from there as for any change: the signatures that are new are checked.
If the last step was not yet written, it tries the three statements before the head. If nothing fits, it reads the whole zone as before. So the files can cost time, and cannot alter a verdict.

The indexes are saved anew once the steps take a thirty-second of the zone. That bounds the work of a restart to about that share of a whole reading.

## Results

The simulated case `a-restart-with-a-large-signed-zone` has 300,000 signed delegations and 20 changes a second, and all three replicas are killed for 2 s. One seed:

| | before | after |
| --- | --: | --: |
| late ticks | 6 | 0 |
| the worst wait, ms | 8,240 | 241 |
| the slowest change, ms | 10,056 | 2,687 |

The simulator charges a replica for the difference from the zone whose indexes it has. It used to take that zone for empty after every start, and now asks the replica.
