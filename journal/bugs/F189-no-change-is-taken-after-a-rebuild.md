# F189: after a rebuild from a surviving replica the log moves, but no change is taken

**How it showed.** `rebuild@10` at 19320a5, under load. Two disks were lost, and the authority was rebuilt. Statements came each second, but every new change at every replica got 503, "a majority of the replicas did not answer in time",
until the leader was restarted 24 s later (B23, D31). `by-hand changes-after-a-rebuild` shows the same for 45 s, with no end. It holds at 28af9af, so this came with the fixes of the write path.

**Cause.** Not found. The leader was the survivor, and had finished its inquiry. A lead: the gate stays closed (`gated.Ahead` in `authority/judge.go`), as it does while the memory of keys is incomplete.

**Tests.** `review/promises/by-hand changes-after-a-rebuild`, which `review/findings/` has as `no-change-after-a-rebuild`.

**Still open.** After `--rebuild` with a surviving replica, changes may get 503 although statements are published. Restart the replica that leads.
