# F831: a threshold of 9 of 10 still crept to 10 of 10

**How it showed.** A tester of F764's fix had one witness leave and come back: 9 of 10, 9 of 9, 10 of 10. One absent witness then stops the log.

**Cause.** A smaller roster has fewer thresholds, and does not say which share was meant: 9 of 9 may come from 90% or from 100%. Any rule moves some threshold up or down.

**Fix** ([`threshold.go`](../../internal/ops/succession/threshold.go)). `halden roster next` chooses a threshold only if the way back leads to the present one. Otherwise it shows both steps, and asks for `--threshold`.

**Cost.** Such a change needs the flag, now and when the witness comes back. The default of 70% never does.

**Tests.** `TestAThresholdThatWouldNotComeBackIsLeftToTheOperator` fails without the fix.
