# Limits that no rule can end

Why [the threat model](../docs/threat-model.md#what-is-not-promised) lists these as limits, and not as bugs. Each argument gives two runs that no honest node can tell apart.

## L1. A silent snapshot together with an equivocation

In one run, all lose power while nothing is pending. In another, 601 honest witnesses and 799 liars have certified a statement in secret, all lose power, and the 601 come back with snapshots
from just before. Every honest witness has the same disk and the same messages in both. They must sign in the first, or a power cut ends the log, and so they sign in the second ([F36](bugs/F36-an-old-disk-signs-twice.md)).

## L2. Progress with over 600 witnesses gone

In one run, 601 witnesses forget while nothing is pending. In another, they and 799 liars have just certified a statement in secret. No honest witness can tell the runs apart.
The log cannot go on without one of the 601, and in the second run that witness would complete a second certificate. So it is a halt or a fork
([F78](bugs/F78-sit-outs-stop-the-log.md) for lost disks, [F130](bugs/F130-restored-disks-stop-the-log.md) for restored ones).

## L12. Evidence that no disk takes

If no disk takes a write, all folders are the same as in a run in which the authority was honest, and there the nodes must serve no evidence ([F185](bugs/F185-evidence-is-served-before-it-is-saved.md)).

## L13. A resolver that boots while its policy is unmet

In one run, the policy has not been met since the zone changed. In another it was, the resolver served the new zone, and its disk was then put back. No server need still have that certificate, so the folder and
the answers are the same in both. To serve the stored zone in the first is to undo a change in the second ([F673](bugs/F673-a-restart-under-an-unmet-policy-served-nothing.md)).

## L14. A hidden primary whose IXFR is false

Without a digest, the IXFR is the same byte for byte as that of a primary which is sound. Only a whole transfer for each version tells the two apart, and a large zone cannot wait for that ([F1273](bugs/F1273-a-false-ixfr-is-cosigned.md)).

## L15 to L17

`/readyz` can only ask questions, and no answer shows what a DNS server does with another name ([F1254](bugs/F1254-a-forwarder-for-some-names-is-not-seen.md)).

Nothing can be left out of a zone with ZONEMD. Unbound drops a zone that differs from its digest or has lost it, and only the signer can make another ([F1274](bugs/F1274-a-short-digest-stops-the-zone.md), [F1042](bugs/F1042-two-valid-zones-are-still-refused.md)).

A cache that does not make readers wait must either repeat a refusal that may have become false, or hand the crowd to an origin in trouble ([F1165](bugs/F1165-uncacheable-answers-pass-one-at-a-time.md)).
