# F5069: under a policy, an alert lacked its proof

**Found by** a model testing the owner's tools.

**How it shows.** The policy's witness is paused during a hijack. Once it signs again the monitor reports the hijack, without a proof.

**Cause.** A proof needs the statement's own certificate, and the client took only one that meets the policy.

**Fix.** If no server has such a one, any valid certificate of that statement will do, since a later one has vouched for it. That costs one more request. `halden verify --policy` still refuses such a proof, rightly.

**Tests.** `TestAStatementThatALaterOneVouchesForHasAnExcerpt`.
