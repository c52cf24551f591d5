# F5063: `check` said that all agree when it had not seen that

**Found by** a model testing the owner's tools.

**How it shows.** `halden check` exited with 0 in three cases. One address of a server paused for 5 s, and was asked no more. The servers had lost a domain's glue. Or the registry's server answered for the domain itself, and gave its own address for the domain's name server.

**Cause.** A server counted as having answered if any address had. Only the RRsets that a reply had were compared. And this machine's resolver was asked whether a server hosts the child, though the server under test supplies that answer.

**Fix.** An address is excused only if the kernel refuses to send to it. Glue within the delegation must be in the referral (RFC 9471). A server hosts a child only by its name, by an address in the log, or by the address of a name outside the zone.
A reply that cannot be parsed no longer counts as silence, since a resolver may take it: the monitor fails for it.

**What failed.** To demand all such glue gave [false alarms](F5381-check-accused-a-server-whose-referral-was-full.md). With 18 servers of two addresses each, stock NSD and BIND leave some out without setting TC, and only Knot sets it. So glue counts as lost only if it would have fitted, or if there is none.

**Cost.** A machine with a route to IPv6 that leads nowhere now gets the status 1. `--dns-server` names the addresses that it can reach.

**Tests.** `TestEachAddressOfAServerMustAnswer`, `TestAReferralMustHaveTheGlueWithinIt` and `TestTheZonesServersCannotSayThatTheyHostAChild`.
