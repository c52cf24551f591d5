# Local signing

**The problem.** Unbound, BIND and PowerDNS accept a child's record that an ancestor's key has signed (F3001). The guard stops that, but needs Linux and the right to route. A container has neither.
The only other thing that a stock resolver lets us choose is its trust anchor. So the anchor becomes a key that the registry does not have, and Halden signs the cosigned answers with it.

## What to sign in a denial

| option | outcome |
| --- | --- |
| the zone's own NSEC or NSEC3 records | Not built. An unsigned zone has none, and a light resolver has not checked the chain, so it would sign a span that denies names which exist |
| one NSEC record at the name (RFC 9824) | Not built. It takes one signature, but turns NXDOMAIN into NODATA for the resolver's clients |
| NSEC3 records that span one hash (RFC 7129) | **Chosen.** NXDOMAIN takes three, of which two are the same for all junk under one name. So it too takes one new signature |

## How long a signature lasts

A first prototype signed with the zone's TTL. A registry then logged a record for five seconds with a TTL of a year, and anyone could fetch our signature of it through the resolver, and replay that later.
Now a signature expires five minutes after the start of the minute in which it was made, and TTLs are at most four minutes. Within that minute the same records get the same signature, from a table of 4,096.
Unbound allows an hour of clock skew by default, so the guide sets `val-sig-skew-min: 0`.

## What was tested

`TestStockResolversValidateEveryLocallySignedAnswer` puts the names of eight drawn zones, with wildcards, aliases and empty non-terminals, to Unbound 1.17, BIND 9.18 and PowerDNS Recursor 4.8, with the guide's lines.
`TestUnderLocalSigningTheRegistrysKeyAnswersForNoChild` plays F3001. Without the local key, Unbound takes the forgery as secure.

PowerDNS failed for names at or below a CNAME record, and we first suspected our denials. It failed for the same names under the zone's own NSEC3 chain, so the test leaves those out for it.
One failure was left, which the zone's own chain did not have: PowerDNS counts the three NSEC3 records again for each label that it tries, and gives up at ten. The guide raises that limit.
Knot Resolver prefers the parent's DS record to a lower anchor, and cannot be used.
