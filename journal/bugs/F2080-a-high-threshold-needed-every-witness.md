# F2080: under a high threshold, a lone replica needed every witness for an order

**Found by** a model testing the authority.

**How it showed.** With 81 of 101, one replica of three and one witness away, no revocation was confirmed and no refusal told.

**Cause.** A minority confirms only after a wide claim: those that it missed, and all the liars that signing survives, must be too few to lodge a draft. A higher threshold survives more liars, and yet a draft needed fewer keepers.

**Fix.** A draft needs so many keepers that a claim which misses 15% is wide. From a threshold of 85%, it is lodged on a threshold.

**Cost.** Above 70%, lodging waits for more answers, but never for more than the threshold's share.

**Tests.** `TestALoneReplicaConfirmsOrdersUnderAHighThreshold`, `TestThePanelSuitsEveryThreshold`.
