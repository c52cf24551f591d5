# F2241: a proposed key that did not sign kept old disks from leading

**Found by** a model testing the operator's tools.

**How it showed.** The next key was in no agent, and the replicas came back with slightly old disks. None led.

**Cause.** Each claim waited for that key, to tell whether the witnesses' orders were a thief's.

**Fix.** That of [F2008](F2008-old-orders-took-confirmed-ones-for-a-thiefs.md): replicas that have restarted take those orders over, and ask the next key nothing.

**Cost.** F2008's.

**Tests.** `TestOrdersThatLackTheSealOfAnEmptyAgentAreTakenOver`.
