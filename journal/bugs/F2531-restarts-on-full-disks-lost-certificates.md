# F2531: restarts on full disks left statements without a certificate

**Found by** a model testing the operator's tools.

**How it showed.** All disks filled, and the nodes were restarted 0.15 s apart. Two certificates that witnesses had served were then on no node, for good. A handover waited for them, and `halden replica remove` failed.

**Cause.** The witnesses took three certificates into memory that no disk held. A node that restarted got the newest from those that still ran, and these were gone before it had asked for the others. No witness signs a number below a certificate that it has seen.

**Fix.** A witness whose ledger is failing takes no further certificate that it is asked to hold. It still takes those that others hold. So only one is in memory alone, and if that is lost, its statement is signed again.

**Cost.** None where disks work.

**Tests.** `TestAWitnessThatCannotHoldACertificateTakesNoLaterOneToHold` fails without the fix. The tester's script, which is a race, failed in two runs of three without it, and in none of three with it.
Nor did it with every node restarted twice, in three runs with three orders.
