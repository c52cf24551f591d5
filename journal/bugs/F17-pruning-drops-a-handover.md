# F17: a shortage of files made pruning drop a handover for good

**How it showed.** With one `open` in five failing, a handover was gone in 20 runs of 20.

**Cause.** A record that must stay was taken for lost at the second failure to read it, whatever the error. A preface that could not be read made
pruning pass over its segment too.

**Fix.** Pruning reads all that must stay before it writes anything, and gives up the attempt if any read has failed. It does without only what was
read and is damaged, or is not there.

**Cost.** While a sector under such a record fails, nothing is pruned. The node's log says so every 600 statements.

**Tests.** `TestBugAShortageOfFilesLosesAHandover` fails without the fix, and now loses none in 20 runs. `TestErrorsAreNotDamage` mixes failed reads
with kills and power cuts.

**Attack.** A second reader failed each read of a jump and of a fill in turn, and found F231.
