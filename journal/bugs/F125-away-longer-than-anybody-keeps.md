# F125: a node that was away longer than anybody keeps never catches up

**How it showed.** With limits on every witness and every replica, a node at statement 33 of 240 was still there after ten minutes.

**Cause.** It takes a later head only with a proof that this extends its own, and nobody has the hashes for that.

**Tried.** Two ways, both on paper. To keep the hashes: a proof from an odd number n needs the hash of statement n + 1, so serving every node takes at
least 16 bytes a statement for ever, and a limit in bytes could not be kept. To jump without a proof: the witness would then sign on top of a log that
it has not checked against the last that it saw, which is promised. So giving up what it saw is left to its operator.

**Cost.** None, since nothing has changed.

**Tests.** `TestBugANodeThatWasAwayLongerThanAnybodyKeepsCatchesUp` is marked as expected to fail. `TestANewNodeNeedsNoArchive` and
`TestAWitnesssRecoveriesWorkAsWritten` show the way around it.

**Attack.** A second reader checked the argument. It holds: a proof from a shorter log, whose hashes could be kept, would leave the node's last
statements unchecked. All the hashes take 32 bytes a statement, or 1 GB a year. So a fix is impossible only under a limit in bytes; replicas with a limit in
days could keep them, and that has not been built.

**Still open.** If every node has limits, one that was away for longer than any of them keeps does not catch up by itself. Let one replica keep
everything; or stop that node and delete `data/ledger.*` and `data/archive/`, and nothing else.
