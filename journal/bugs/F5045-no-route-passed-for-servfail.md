# F5045: Knot Resolver failed on a machine with an IPv6 address and no route

**Found by** models testing the guard, and Halden beside other software.

**How it showed.** On a machine with a private IPv6 address and no IPv6 route, two in three first questions about domains with IPv6 servers failed.

**Cause.** The guard took all IPv6 packets, and answered "network unreachable" with SERVFAIL in the server's name. Knot Resolver took those for near servers, and gave up after a few.

**Fix.** A question over UDP that cannot be delivered now gets an ICMP error. That alone ended the failures, but Knot Resolver ignores the error and waits: 80 names took over 200 s.
So a machine with only private IPv6 addresses, and no route to a public one, now routes only `fc00::/7` to the guard. The kernel refuses the rest at once.

**Cost.** With a public address and no default route, Knot Resolver still waits for each IPv6 server that it tries.

**Tests.** `TestAQuestionWithoutARouteBounces` and `TestAMachineWithOnlyAPrivateIPv6Address`.
