# F1290: a copied folder of `halden dev` never went on

**How it showed.** After `cp -R` or a move to another disk, every witness sat out, and so the log stood still for good.

**Cause.** A witness takes files with a new identity for a restore ([F36](F36-an-old-disk-signs-twice.md)). An overlay file system gives one too, when it first renames a file of its lower layer.

**Fix.** `halden dev` at a new path spares its witnesses the sit-out that they owe only for being copies: the whole network was copied, so no part of it remembers more. Files that are put back at the old path still count as a restore.
A mark whose identity changes in its own rename is made anew.

**Tests.** `cmd/halden/testdata/devcopy.txtar`, `TestToAcceptACopyEndsNoOtherSitOut`, `TestAMarkThatIsCopiedUpIsNoRestore`.
