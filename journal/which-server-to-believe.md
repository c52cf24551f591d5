# Which server to believe

**The problem.** After `halden serial`, either a primary or its standby may still have the zone that was replaced. Three rounds of fixes judged them by serials, and each made a new bug: [F2497](bugs/F2497-an-old-zone-came-back-after-an-order.md), [F2498](bugs/F2498-an-old-zone-among-the-new-serials.md), [F2499](bugs/F2499-a-primary-that-moved-on-is-held-back.md), [F2366](bugs/F2366-a-restart-holds-back-the-standbys-version.md) and [F2225](bugs/F2225-a-lowered-serial-never-moved-to-the-standby.md).

**Why nothing that the replicas see can always tell.** The primary is silent, the standby has serial 7, and the order says 6. In one story the primary is dead, and the operator wants the standby's zone. In another the primary has begun anew and is restarting, and the standby is stuck. The replicas see the same in both.

**The rule.** A server is believed if the order means it, or once it has been seen with the records of the new zone. The order keeps which servers are believed. That is `internal/dns/primary/doubt.go`.

| option | outcome |
| --- | --- |
| Only compare records | Not enough. A server that has moved on differs from the new zone, as an old one does |
| Only let the order name a server | Exact, but the other server would need an order too, and commands without a name would stop working |
| Without a name, the order means the primary | Not built. It loses the zone in [F2494](bugs/F2494-beginning-anew-brought-back-a-stuck-primarys-zone.md) |
| Ask the server's journal whether it descends from the new zone | Not built. After a rollback, so does the bad version |
| **A name, or else the one serial that went back; records for the other server** | Passes every earlier story, and 2,000 random ones with restarts, second orders and an old server that signs on |

**An order without a name.** A signer that loses its journal goes back too. So a serial must go at least half of the way to the order's, and if a zone by hand has put the serial back, the server's records must be more like that zone than like the replaced one. In a tie it must have gone back to the order's very serial. Without such a zone, an old server that alone goes back so far is taken for the one that was meant: it has done all that the guide asks of that one.

**Comparing.** Two signers differ in the serial, the salt, and RRSIG, NSEC, NSEC3 and ZONEMD records, so those are left out. A busy standby may never equal a published version, so each name need only match one of the zones that are published during the transfer, or within 5 s of it. The serial must not be above the highest, or a standby with the same records under the old serial would be believed. Servers that always differ need `--from both`.

**Wrong guesses.** The first form took any version after the order for the new zone ([F2644](bugs/F2644-a-version-on-its-way-undid-an-order.md)), and any two servers that agree for right ([F2645](bugs/F2645-two-old-servers-vouched-for-each-other.md)).

**Roles and addresses.** An operator may exchange the two servers in the configuration. So the order has 30 bits of the address's hash, and no role. The orders are encrypted, so no witness sees those.

**The format.** Spare bits of the order's detail were tried first. A replica that knows the detail but not those bits would have refused all the orders. So the belief is an entry of its own in the same layout, which earlier replicas read and overwrite.

**What keeps a step.** A standby that was never seen with the new zone does not take over from a dead primary, even if its serial has gone back: one that is restored with the old zone looks the same.
