# F5511: junk names starve a light resolver of a large zone

**Found by** a model [measuring an ISP's load](../answering-an-isp.md), in 0.8.0.

**How it shows.** Beside 20,000 junk names a second, 26 to 32% of real names are answered at the first try. Beside 2,000, all are.

**Cause.** Each junk name takes a proof from a server, unless the zone fits in the resolver's 4 MiB of proofs.

**Open, and not shown in CI.** It was only measured, and the figures turn on the machine.
