# F29: after a kill in mid-jump, pruning deleted a certificate above the floor

**How it showed.** The floor was 74, no hole was known, and certificate 100 was gone.

**Cause.** The jump had written that certificate ahead of the head, in a segment whose successor says that nothing earlier is of a later statement.
When the head passed 100, it counted as held.

**Fix.** Such a record is a stray, and counts as lacking, so it is stored again. That is judged from the prefaces, and holds for old folders too.
Deleting a segment also leaves the batches of numbers above the floor.

**Cost.** Two more small reads for each number that is looked at in a hole.

**Tests.** `TestBugPruningDeletesACertificateAboveTheFloor` fails without the fix, and now passes.

**Attack.** A second reader found that storing a stray again could shorten it (F232), and that a failed read could hide one (F231).
