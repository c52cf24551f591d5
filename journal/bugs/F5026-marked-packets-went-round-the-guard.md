# F5026: packets that a firewall had marked went round the guard

**Found by** a model testing Halden beside other software.

**How it showed.** Unbound had a fixed source address, and a firewall rule set a mark or the DSCP field. Questions over TCP then left unguarded, and the registry's key answered for a signed domain. Over UDP, no name resolved.

**Cause.** The kernel routes a packet again once a chain of the type `route` has changed it, and then without its user. So the routing rule missed it. The lock was on the same hook, and still saw the first device.

**Fix.** The guard's table gives the resolver's packets a mark of its own, after all other chains, and a routing rule goes by that mark. The table also locks at `postrouting`, where it sees the device by which a packet does leave.

**Cost.** The kernel routes each of the resolver's questions twice. The first start after an upgrade flushes the resolver, since the rules have changed.

**Test.** `TestBehindAFirewallThatMarksPackets`.
