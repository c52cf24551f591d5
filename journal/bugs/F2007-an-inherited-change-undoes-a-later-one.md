# F2007: an inherited change undoes a later, confirmed one

**Found by** a model testing the authority, by reading and then with processes.

**How it showed.** Two replicas of three were cut off for 3 s, and gave 202 for a change. The third went on, and confirmed the next change to that name. The two reached the witnesses again, and published the first change on top.

**Cause.** A new leader inherited the waiting changes unless the log had gone past the last *number* of the newest plan. The rival's statements had the numbers of the plan's own drafts.

**Fix.** The last stamped statement must be the plan's own, by its bytes. Three siblings went with it:

- A rival's draft that is adopted, and not stamped yet, is confirmed later. An inherited change to the same names is dropped. To drop all would lose changes whenever a leader's last draft outran its plan.
- A leader that inherits nothing forgets its old backlog at once. Its own next term could have inherited that.
- Once all that the last leader inherited is found, older feeds do not count. The plan said so only after most disks had stored the new feed.

**Cost.** A change with a 202 is dropped as soon as a rival has published other statements than the plan's, even harmless ones.

**Tests.** `TestAnInheritedChangeUndoesNoneThatARivalHasPublished` and `…HasDrafted`. The last two siblings come from reading, and have no test of their own.
