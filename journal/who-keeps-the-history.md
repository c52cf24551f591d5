# Who keeps the history through a handover

## The problem

The witnesses that retire may be the last nodes with the old statements ([F911](bugs/F911-a-handover-does-not-wait-for-history.md)). The first answer had the handover wait while the newcomers fetched them.
Four rounds of attack each found a hole in it, and three bugs stayed open, because a replica cannot know what a witness has. It believed what they said, and since a liar could then hold a handover up for good, time-outs ended the wait.

## The options

| | what decides | the wait, for each year of the log | what it leaves |
| --- | --- | --- | --- |
| Wait for the newcomers | their word, and five durations | three to five weeks, by the rate measured for F911 | a liar, a limit or ten minutes lose the history with no disk lost |
| Wait for them, with no time-out | their word | the same | one liar still ends the wait, or a quarter hold it up for good. Not built |
| Test them with random questions | a sample | the same | a liar passes the question on to a retiring witness. Not built |
| **A replica has it all, or an operator gives it up** | the authority's own disks | none by default; 13 minutes if all replicas have just started | the replicas' disks are the only copy that runs, until newcomers have fetched it |

We took the last. It deleted two messages, the guests of a witness, and the guide's five lines of conditions. Replicas already told each other what they lack, for `replica remove`.

## What counts as having it all

- **Limits do not,** even if nothing is pruned yet: the replica may prune before the newcomers have fetched.
- **An empty disk has no holes.** A replica names none until it has jumped, so one that is behind counts as lacking all up to the head.
- **What was fetched must be synced.** Filling synced nothing, so a power cut just after the handover could open the last holes again. A replica now syncs when the last is filled, and says that it lacks one statement until then.
- **What was there at the start must be read back** ([F870](bugs/F870-damage-that-nobody-had-read-counted-as-history.md)). A change of the authority's key restarts every replica, and would have waited 3.4 hours for each year. [The sieve](bugs/F1120-witnesses-never-scrubbed.md) makes that 13 minutes.

A handover in which nobody leaves endangers nothing, and could be exempt. It is not: one rule is easier to operate, and the order takes one command.

## The order

`halden roster abandon-history ID` is an entry of its own, which names the proposed roster and lapses with the proposal. A flag of `roster propose` was the other choice. But the need shows after the proposal, and proposing again must then keep the approvals, which no other proposal does.
Until somebody gives the order, the replicated log and the escrow have the same bytes as before.

## What got weaker

The old wait, when it worked, also covered the loss of every replica's disk just after a handover in which nobody stays. The new rule alone does not: the history is then only in the retired witnesses' folders.
So the second option was built after all, beside the last ([F1200](bugs/F1200-the-replicas-had-the-only-copy.md)). The table was wrong about it: if it counts a quarter of the roster and not single witnesses, liars cannot end the wait. They can prolong it only if at most a quarter are honest and keep everything.

## Tests

`authority/keephistory_test.go` has a roster that fails for eleven minutes; replicas that have pruned, or will; and an only keeper that is down, wiped or damaged. Each then stops the retired witnesses and cuts the replicas' power two statements after the handover, and expects every newcomer to get the whole log.
