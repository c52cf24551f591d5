# F1481: a whole zone never got into a busy one

**How it showed.** Beside 50 changes a second, `submit --zone` was refused with 412 until its time ran out.

**Cause.** The gate takes a difference only for the very zone from which it was made (F2). Its sender can read only what is published, and some change was always waiting behind that.

**Fix** ([`turn.go`](../../internal/protocol/authority/reservation.go)). When a second difference is overtaken soon after the first, the leader lets no other change to the gate until one is taken.
One refusal starts no turn, since its sender may never come back. A turn that is not used ends, and the others then have the gate for three times as long.

**Rejected.** To take a difference whose names nobody else has touched would cosign a zone that nobody made, and nearly every change touches the serial. To have the leader add what undoes the changes between
would hold up nobody. But it would rewrite a large change that the replicas have already stored, and overwrite confirmed changes that a turn puts after the zone.

**Tests.** `TestAWholeZoneGetsIntoABusyOne`, `TestOnlyASenderOfWholeZonesWhoComesBackHoldsOthersUp`.
