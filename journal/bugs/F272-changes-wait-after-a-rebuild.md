# F272: after a rebuild from a survivor, all changes can wait 30 s for one that nobody has

**How it showed.** `by-hand changes-after-a-rebuild` at 20b754f. Two disks were lost under load, and the authority was rebuilt. The log moved at once, but no change was published for 30 s (B23, D31).
Then one waiting change was dropped, and the rest went on. Nothing that was confirmed was lost. It depends on the moment at which the disks go.

**Cause.** The survivor had the entry of a large change, whose bytes were only on the other two. `isLost` in `authority/blobs.go` waits `abandonAfter` for a silent replica that may have them,
which is the cost of [F11](F11-a-large-change-on-a-bare-majority.md). It waits as long when every replica is in touch and lacks them.

**Fix.** A replica that is asked to store what it lacks now says so. If every other replica says that for 3 s, there is nobody to wait for, and the change is dropped. Its sender sends it again.

**Cost.** One more message, `NotStored`. Version 5 does not send it, and is waited for as if it were silent.

**Tests.** `TestBugChangesWaitAfterARebuildForOneThatNobodyHas` fails without the fix.

**Attack.** No test noticed if a silent replica was taken for one that denies; `TestASilentReplicaIsWaitedForBeforeAChangeIsDropped` does. A denial counts for 2 s, so one that is out of date can drop a change
that a replica has only just been sent again. That change was not confirmed, and its sender repeats it. The dropping itself had a fault: [F432](F432-a-dropped-change-was-published-twice.md).
