# F22: a small change overtook the batch that brought its key

**How it showed.** A zone with a false signature was published, with no fault.

**Cause.** Changes to different names could pass each other, but a signature rests on records at other names.

**Fix.** While the zone is signed, or a waiting change adds signatures, no change overtakes another. With the gate's policy off nothing is verified, and the old order holds.

**Cost.** In a signed zone every change waits for the batches before it.

**Tests.** `TestBugASignedZoneVerifiesInEveryStatement`.

**Attack.** A second reader read the rule, and found no way past it. The write storms have no signed zone.

**Since.** A change that alters nothing signed [may pass again](../playing-the-target.md#a-change-that-alters-nothing-signed).
