# F2807: no replica said that forgetful witnesses kept it from the lead

**Found by** a model testing the operator's tools, with processes. Release 2b0540e1 does the same.

**How it showed.** Two witnesses of four lost their drafts while the replica was down. Nobody could lead again until their operators acted. The replica's status said that four could sign, and neither it nor the doctor named the cause.

**Cause.** Only a leader took note of a witness's word that it has forgotten.

**Fix.** `askWitnesses` in [`claiming.go`](../../internal/protocol/authority/claiming.go). A claim that has waited for 3 s, and would be done with those witnesses, makes that the replica's problem, and names `halden witness end-sit-out`.

**Cost.** None. The margin beside it still counts the witnesses that answer.

**Test.** `TestAClaimThatWaitsForForgetfulWitnessesSaysSo`.
