# F2848: a folder that was stolen before the upgrade gives orders after the loss of disks

**Found by** a model testing the operator's tools. It is what is left of [F2455](F2455-a-stolen-folder-gives-orders.md). In 2b0540e1 it needs no lost disk.

**How it shows.** A standby's data folder is copied under 2b0540e1, and all nodes are upgraded. That standby stops, and the other replicas lose their disks. The copy, with a main token of the thief's, then gives an order.

**Cause.** Only a replica's disk remembers that its peer has a newer credential. An empty one takes the old credential.

**Ended** by [Old programs go](../old-programs-go.md), with no code. A credential of 2b0540e1 expires within a week, and that release can no longer be part of a network. The changelog has the step for a network that has left it less than a week ago. The script that showed it ran 2b0540e1 beside this release, and is deleted.

**Open, and not shown in CI.** That week remains for a network that goes quickly from 0.7.0 through 0.7.1 to this release, and does not take that step.
