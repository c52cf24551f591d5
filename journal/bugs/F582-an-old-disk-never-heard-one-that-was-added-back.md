# F582: an old disk never heard a replica that was added back, once its other voters were gone

**How it showed.** In the check of the promises, one of two replicas was replaced by an address that had once been removed, and the other got a disk from between. There was no leader for good.

**Cause.** The disk had that address in its file `removed`, and wanted a listed replica to vouch for it. [F244](F244-an-old-disk-never-heard-those-added-back.md) made an exception only for a sole voter.

**Fix.** After 2 s without a leader, a removed replica is asked for the authority's key if it claims a newer group, or to have applied more and to have other members. One that stayed removed claims neither: it is behind, or knows
of its removal. It is heard once it has shown the key, and a proof from before its removal does not count (`authority/strangers.go`).

**Cost.** A thief of a removed replica's folder can make such a claim. He is then heard as a stranger is: only if the key answers in that replica's name. So stop a replica that you have removed, as the guide says.

**Tests.** `TestTheLogGoesOnWithADiskFromBeforeAReplicaWasAddedBack` and `TestAnOldDiskFollowsAGroupOfWhichAllOthersWereAddedBack` failed before and pass now.
`TestARemovedReplicaThatRunsOnStaysRemoved` and `TestAThiefThatClaimsToHaveBeenAddedBackIsNotHeard` guard the limits of the rule.

**With [one consensus](../one-consensus.md).** The removed replica is asked for the key. The test holds that it stays removed.
