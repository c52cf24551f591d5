# F673: a resolver that restarted while its policy was unmet served nothing

**How it showed.** A tester of the zones killed the one witness that a policy named, and restarted the resolver. It said that there was no verified zone yet. In any other outage it would have served.

**Cause.** Since its disk may be an old one, it serves nothing until it has been shown a head. Under a policy, that head had to meet the policy.

**Fix** ([`restart.go`](../../internal/dns/resolver/restart.go)). A fresh head with only the threshold is enough to start, if it names the very zone that is stored. It does not make that zone any younger.
If it names another, the resolver chooses safety.

**Cost.** One more request for each try, while it starts under an unmet policy.

**Tests.** `TestItServesAfterAStartWhileThePolicyIsUnmet` failed before and passes now, and `TestAnOldDiskIsNotServedWhileThePolicyIsUnmet` holds the limit.
`TestBugNothingIsServedAfterAStartIfTheZoneChangedWhileThePolicyWasUnmet` is expected to fail.

**Tried.** To fetch the full certificate of every statement since the stored one, and to serve if none meets the policy. That passes the marked test, but fails `TestAnOldDiskIsNotServedThoughNoCertificateShowsThatItIsOld`: it serves a zone that the resolver had replaced.

**No fix is possible from the folder and the log.** Take two runs with the same folder and the same statements. In one the policy has not been met since the zone changed. In the other it was, the resolver served the new zone, and its disk was then put back.
The certificate that met the policy need not be on any server now. Full ones are kept for an hour, a statement can get another when its leader dies, and only the authority serves them, whom a policy is meant not to trust. So the answers are the same in both runs, and to serve in the first is to undo a change in the second.
Only a memory outside the folder can tell them apart.

**Second fix** ([`mirror.go`](../../internal/dns/resolver/mirror.go)). The resolver now has a mirror, as a witness does. Before it serves a zone it names that there, or failing that deletes the file. After a start under an unmet policy, it serves its zone if the mirror names it.
That costs one small write to memory for each new zone, and a new zone waits while the file can be neither written nor deleted. A resolver that has run without its mirror leaves that behind, so the guide says to empty it then.
`TestWithAMirrorItServesAfterAStartThoughTheZoneHasChanged` fails without it, and `TestAMirrorDoesNotVouchForAnOldDisk` holds the limit. A boot takes the mirror, and then the proof above applies. The marked test is that case.

**Third fix** ([`doubt.go`](../../internal/dns/resolver/doubt.go)). The proof is about whole zones, and an Unbound with a stub zone asks for each name. So the first fix is applied to each answer: it is given if the stored zone, which met the policy, and the log's newest agree on it, but for signatures and proofs of absence.
That costs one download of the newest zone, and room for both until the policy is met. `TestAfterABootUnderAnUnmetPolicyUnchangedNamesAreAnswered` fails without it.

**A limit.** A DNS server with a copy takes only whole zones, and so still gets nothing. What is left is L13 of [the threat model](../../docs/threat-model.md#what-is-not-promised).
