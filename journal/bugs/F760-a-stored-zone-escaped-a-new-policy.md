# F760: a resolver that was restarted with a new policy served a zone that had never met it

**How it showed.** A tester of the clients ran a resolver without a policy, published a change while one witness was down, and restarted the resolver with a policy that named that witness.
It fed the change to a new Unbound, and was ready.

**Cause.** [F673](F673-a-restart-under-an-unmet-policy-served-nothing.md)'s fix serves the stored zone while the policy is unmet, if that is still the newest. It took for granted that the zone had been stored under the same policy.

**Fix** ([`restart.go`](../../internal/dns/resolver/restart.go)). The stored mark must meet the present policy too. The zone is never past the mark, so that certificate vouches for it.

**Cost.** After a policy is added or made stricter, a resolver may serve nothing until the policy is first met. So may one that restarts under an unmet policy with a later roster pinned than its mark's, or with a handover for its mark that only a later certificate vouched for.

**Tests.** `TestAStoredZoneIsServedOnlyIfItMetThePresentPolicy` failed before and passes now.
