# F764: the threshold crept up with each change of the roster

**How it showed.** In the check of the promises, a witness left and came back twice, by the guide's commands. 7 of 10 became 9 of the same 10, and with two away nothing was published.

**Cause.** `halden roster next` rounded up the present threshold's share, which had itself been rounded up.

**Fix** ([`threshold.go`](../../internal/ops/succession/threshold.go)). It keeps the roundest share that gives the present threshold, and 70% before any other. A share can then only give way to a rounder one, so nothing adds up.
The description of a roster also points out a threshold that cannot spare a quarter of the witnesses. If yours has crept up already, give `--threshold` once.

**Cost.** A small roster does not show which share was meant: 4 of 5 counts as 70%, and becomes 7 of 10. The command prints both thresholds.

**Tests.** `TestAWitnessThatLeavesAndComesBackLeavesTheThresholdAsItWas` and `TestAThresholdThatCannotSpareAQuarterIsPointedOut` failed before and pass now. `TestNoThresholdCreeps` tries every threshold of six sizes.
