# F5035: a firewall's own rule passed for the guard's lock

**Found by** a model testing Halden beside other software.

**How it showed.** A firewall that forbids link-local destinations was reloaded. The guard's table stayed away, and `/readyz` succeeded.

**Cause.** The guard has no privilege to list tables. It sent a packet to its device's link-local address, and took any refusal for its own table's.

**Fix.** The table drops one datagram, of eight fixed bytes, on its way to a zone's `halden resolver`. No other firewall may drop packets to that port, since the guard cannot work without them.

**Test.** `TestNoFirewallsRulePassesForTheLock`.
