# F1165: the cache passed answers that it may not keep to one reader at a time

**How it showed.** Readers of one URL waited for each other if the answer was a 404, a 503 or a run of entries that ends at the head.

**Cause.** nginx's lock holds them for an answer to share, and it has none.

**Fix.** A 404 is treated as [F1253](F1253-a-crowd-queued-for-a-redirection.md)'s redirection is: nginx notes for a second that there is one, and each reader asks for itself. It first waits 500 ms for another's answer, in case the number has been published meanwhile.
200 readers have their 404 within 1.5 s. nginx cannot intercept a 200, so a reader of `/entries/` waits at most 2 s. An origin that takes longer then gets all who are catching up, but none who follow.

**A limit.** What is left is L17 of [the threat model](../../docs/threat-model.md#what-is-not-promised). A cache can do three things with a reader whose answer it may not share:

| it can | and then |
| --- | --- |
| repeat the last refusal | anyone who asks early has a published statement refused to all, for up to 2 s |
| pass the reader on | after a 503, each retry of each follower reaches all three origins while they recover. After an early 404, each reader fetches a payload or a snapshot from the origin |
| hold the reader | it gets the first good answer, or loses its time-out and tries another server |

For a 503, and for a 404 of a payload or a snapshot, the shipped file holds.

**Tests.** `TestReadersDoNotQueueForA404`, `TestBugReadersOfAnUnfinishedRunWaitForEachOther` and `TestAnEarly404SendsNoCrowdAroundTheCache`. `TestBugReadersQueueForA503` shows the limit, and is marked.

**Second fix.** Since [F2025](F2025-a-denial-after-a-shorter-interval.md) a witness says 503 of what it lacks, so a cache in front of witnesses held the readers of each absent roster or statement. nginx can tell answers apart only by their status. So it now asks the origin to say 425 for that kind, and treats that as a 404. Readers still get the 503.
`TestReadersDoNotQueueForWhatAWitnessLacks` fails without it.
