# F2014: after a crash in the first claim, an old folder of version 5 led alone

**Found by** a model testing the operator's tools.

**How it showed.** One replica had missed a revocation under version 5. The other two were killed during the first claim after the upgrade. It led, and the token was back for good.

**Cause.** A replica waited for all folders only until it had seen any ballot. A claim that never ended had taken over nothing, and version 5 left no orders with the witnesses.

**Fix.** The rule is now where a claim ends, and goes by what it has found. If the newest plan is a folder of version 5, or a log that has statements shows neither a plan nor orders, the claim needs every replica's answer.

**Cost.** In that case the log waits for the other replicas, and the status names them. One that is gone for good must be taken out of `authorities`, as the guide already asked.

**Test.** `TestAnOldFolderOfVersion5DoesNotLeadAlone`.
