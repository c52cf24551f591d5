# The late follower in `checker/operate`

Now and then `operate` reported, under the promise on policies, that its follower `newcomer` was late. One such run was traced from its logs.

That follower has no policy: the check files every late follower under that promise. It starts at statement 1, and knows one server, a witness that has pruned its history.
The script restarts that witness, and in the same moment starts the follower and pauses 40% of the witnesses. So there is a race.

| the witness hears from its sample | it serves | the follower has the 940 statements |
| --- | --- | --- |
| before the pause, as in a run that held | at once | within a second |
| only after the pause, as in the late run | after 10 s, and only what it holds | from 10.2 s to 16.1 s, on cores that were 80% busy |

The 10 s are in [the specification](../docs/spec.md#http): a witness that starts tries for so long to catch up before it answers. The check allows 15 s from the follower's start, and counts only faults of replicas.
So the late run had 5 s left for the whole log, and statement 693 came 2 ms after that. Every statement was right and in order.

Nothing was changed then, in the product or in the check. [A later run](the-check-of-fewer-mechanisms.md#two-leads) had a longer log. The run can be late again on busy cores. The logs of the earlier late runs are gone, so it is not shown that they had this cause.
