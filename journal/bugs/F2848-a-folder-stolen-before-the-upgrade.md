# F2848: a folder that was stolen before the upgrade gives orders after the loss of disks

**Found by** a model testing the operator's tools. It is what is left of [F2455](F2455-a-stolen-folder-gives-orders.md). In 2b0540e1 it needs no lost disk.

**How it shows.** A standby's data folder is copied under 2b0540e1, and all nodes are upgraded. That standby stops, and the other replicas lose their disks. The copy, with a main token of the thief's, then gives an order.

**Cause.** Only a replica's disk remembers that its peer has a newer credential. An empty one takes the old credential.

**Still open.** No fix was built. To refuse the earlier release's credentials would stop an upgrade node by node. The script `a-folder-stolen-before-the-upgrade-gives-orders-after-lost-disks` shows it.

**Cost.** It lasts for at most a week from the theft, when the credential expires.
