# F2048: the slower of two exports put an older zone back

**Found by** a model testing the clients.

**How it showed.** Two runs overlapped, because the first one's download stalled. The file lost a takedown that it had had.

**Cause.** A run wrote its zone whatever had become of the file.

**Fix.** Under a lock in `--state`, a run reads the file's first line again. If that has changed since the run began, and names a later statement, the file stays and the run exits with 1. A lock around the whole run would let one stalled download hold up all later ones.

**Cost.** None. Without `--state` the same look is taken, but nothing is locked, and nothing keeps a later run from going back.

**Tests.** `TestASlowExportPutsNoOlderZoneBack`, which failed before.
