# F5050: an IPv6 source address from a prefix failed behind the guard

**Found by** a model testing Halden beside other software.

**How it showed.** Unbound asked from random addresses of a /64, and no IPv6 server could be reached.

**Cause.** The guard bound its own socket to the resolver's source address, which no interface had.

**Fix.** It sets `IP_FREEBIND` on such a socket, as Unbound does. That needs no privilege.

**Test.** `TestASourceAddressFromAPrefix`.
