# F5092: an archive with a damaged state stores the log twice, or never serves again

**Found by** a model testing the operator's tools, in 0.8.0.

**How it shows.** One bit of `ledger.state` is flipped in an archive with over 64 MiB of history. It fetches the whole log again, and appends a second copy. If its servers have pruned the log and redirect to this archive, it never serves again, though its history files are whole.

**Cause.** A ledger does not scan more than 64 MiB of history, since a witness does better to jump to the head. An archive cannot jump.

**Still open.** No fix has been tried. An archive without a usable state could replay its own history, whatever its size.

**Tests.** The stories `an-archive-with-a-damaged-state-stores-the-log-twice` and `an-archive-with-a-damaged-state-never-serves-again`.
