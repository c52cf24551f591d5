# F18: an honest authority stamped two statements at one number

**How it showed.** After a rebuild, or with one old disk and one replica down, the new leader missed a pending statement whose signers were 200 ms further away than the rest. With a quarter lying, the log then stopped for good.

**Cause.** The inquiry ended at the threshold's answer, and the first to answer are the nearest.

**Fix,** in part. It goes on until every witness has answered, or for 1.5 s after the threshold, asking every 300 ms. In a rebuild, where no promise of time applies, the rest get a minute. So a statement is found if one of its signers is able.

**Tried.** The rest was worked through, and not built. A statement whose signers are all silent looks just like none, so no inquiry can find it, and to wait for all would let one witness stop the log. It would have to be lodged with a threshold before it is stamped. That is a new durable record at every witness, and a second round or a tick more for every change, and witnesses of version 5 could not take part.

**Cost.** Whenever a witness is away, the first statement of a leader in doubt comes 1.5 s later: after a restart of the whole authority, and at the very first start. A rebuild takes a minute longer.

**Tests.** `TestBugARebuildEquivocates`, `TestBugOneOldReplicaDiskEquivocates` and `TestBugAnHonestEquivocationStopsTheLogForGood` failed before and pass now. `TestBugAStatementWhoseSignersAreAllSilentIsContradicted` is marked as expected to fail. `by-hand rebuild-pending` now holds, because its signers are back within the minute. `rollback-pending` keeps them paused for 15 s, and so still shows the open case.

**Attack.** A second reader went through the inquiry, and found nothing beyond what is open.

**Still open.** If a replica is restored from an old disk while another is down, or the authority is rebuilt, and every witness that had signed a pending statement is out of reach (for 1.5 s, or a minute in a rebuild), the authority stamps a second statement at that number: no client is misled, but witnesses hold evidence against it, and the log can stop. Empty a replica's data folder instead of restoring it, and get the witnesses back before a rebuild.
