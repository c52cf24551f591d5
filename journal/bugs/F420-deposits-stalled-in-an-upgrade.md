# F420: full certificates stalled while the witnesses were being upgraded

**How it showed.** In a test against the fix of [F183](F183-full-certificates-go-with-the-replicas-disks.md). Witnesses at 8fbd0fd claim version 6 and keep no deposits, so no full certificate was served until half of the panel were upgraded.
With 30% at version 5 and a quarter dead, the panel would have had too few as well.

**Cause.** The leader went by the version, and by a count over the whole roster.

**Fix.** A hello says whether the witness keeps deposits. One that does not counts as having each, and as having none to give back. A liar could say either anyway. So only silence holds a deposit up, in any mix.

**Cost.** One byte in a hello. During an upgrade, fewer than 33 may have a deposit.

**Tests.** `TestFullCertificatesGoOnThroughAnUpgradeOfTheWitnesses` fails without the fix. With 40 processes, `lab/upgrade/rolling.json` held from 8b69e1c and from 8fbd0fd.
In each, two full certificates missed the lab's 5 s, as those do that a leader leaves open.

**Today.** Builds that keep no deposits are no longer served, since the oldest peer is a1858023. So the flag and its test are gone. `TestADepositOfVersion6ComesBack` holds deposits across the upgrade that is still supported.
