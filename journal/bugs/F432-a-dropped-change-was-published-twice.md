# F432: a change that was being dropped was published, and then published again

**How it showed.** A large change had been lost with a disk, and the leader proposed to drop it with the small one behind it. Before that was committed, the bytes came again, and a statement took both changes.
The dropping then erased their receipts, their senders sent them again, and each was in the log twice.

**Cause.** The leader made statements and gave verdicts from a backlog that left out of account what it had proposed to drop.

**Fix.** It does neither until every dropping and adoption that it has proposed is applied (`foresees` in `authority/adopt.go`).

**Cost.** A tick that falls just then waits for one commit.

**Tests.** `TestAChangeThatIsBeingDroppedIsInNoStatement` fails without the fix.

**Attack.** A second reader saw the test fail without the fix. Write storms with lost disks, outages and handovers found no change that was published twice, and no leader that waited for ever.
