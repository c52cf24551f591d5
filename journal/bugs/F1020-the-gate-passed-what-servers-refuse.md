# F1020: the gate passed what DNS servers refuse, and refused what they take

**How it showed.** After `add *.tld. NS a.nic.`, BIND refused every later transfer, and had no root zone once it restarted. So it was for a CAA record with an empty tag,
a NAPTR record with a bad expression, and many more. Knot refused a name below a DNAME record. And a valid HTTPS record with the hint `::ffff:192.0.2.1` stopped a hidden primary's zone.

**Cause.** The gate asked whether the DNS library could unpack a record and pack it again. No server asks that.

**Fix.** [`layouts.go`](../../internal/dns/zone/layouts.go) has the form of each type, and [`loadable.go`](../../internal/dns/zone/loadable.go) the rest.
[The servers themselves](../asking-the-servers.md) supplied the rules.

**What is left.** A record with no data is refused, since witnesses do not sign one. What only Knot refuses passes in a hidden primary's zone, on purpose.

**Tests.** `TestTheGateTakesTheRecordsThatBINDTakes`, `TestTheGateTakesTheZonesThatAllServersTake` and `TestAFaultThatAZoneHasHoldsUpNothingElse`.
