# F271: when two replicas of three have lost their disks, the log waits for an operator

**How it showed.** `by-hand rebuild`, in every check since 8b69e1c. Two replicas come back with empty disks. The third is sound and all witnesses are there, but nothing is published
until all three are started with `--rebuild` (B23). Nothing that was confirmed is lost.

**Cause.** A replica with an empty disk has no vote until a leader gives it one, and one voter of three elects no leader. That is on purpose: an unmounted disk looks the same, and a rebuild
can leave [evidence against the authority](F18-an-honest-authority-stamped-two-statements.md). No rule that rebuilds by itself was tried.

**Tests.** `review/promises/by-hand rebuild`, which `review/findings/` has as `two-lost-disks-wait-for-an-operator`.

**Still open.** If a majority of the replicas lose their disks, the log does not resume by itself. Their logs say so; [rebuild](../../docs/authority.md#rebuild).
