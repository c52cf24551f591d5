# F2451: a leader that was removed let the last replica be removed

**Found by** a model checking a record of clients' requests.

**How it showed.** `replica remove --force` of the leader, and at once of the only other that ran, both succeeded. No replica then took a change. If that emptied the list, all that had been removed were listed again.

**Cause.** The leader counted itself as staying, though it was no longer listed.

**Fix.** A removal needs a listed replica that stays, and runs.

**Test.** `TestALeaderThatIsRemovedDoesNotRemoveTheLastReplica`.
