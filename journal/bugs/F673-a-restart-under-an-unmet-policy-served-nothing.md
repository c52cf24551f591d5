# F673: a resolver that restarted while its policy was unmet served nothing

**How it showed.** A tester of the zones killed the one witness that a policy named, and restarted the resolver. It said that there was no verified zone yet. In any other outage it would have served.

**Cause.** Since its disk may be an old one, it serves nothing until it has been shown a head. Under a policy, that head had to meet the policy.

**Fix** ([`restart.go`](../../internal/dns/resolver/restart.go)). A fresh head with only the threshold is enough to start, if it names the very zone that is stored. It does not make that zone any younger.
If it names another, an old disk could be told from a whole one only by the full certificates of all the statements between. Those are kept for an hour, so there the resolver chooses safety.

**Cost.** One more request for each try, while it starts under an unmet policy.

**Tests.** `TestItServesAfterAStartWhileThePolicyIsUnmet` failed before and passes now, and `TestAnOldDiskIsNotServedWhileThePolicyIsUnmet` holds the limit.
`TestBugNothingIsServedAfterAStartIfTheZoneChangedWhileThePolicyWasUnmet` is expected to fail.

**Still open.** If the zone has changed since your policy was last met, a `halden resolver` that restarts serves nothing until the policy is met again. Avoid restarting it meanwhile, or start it with a policy that the present witnesses meet.
