# F2302: `verify --policy` did not name the signers of two conflicting certificates

**Found by** a model testing the clients and connectors, as a lead that the fix's author played.

**How it showed.** Given two certificates of a fork that failed the policy, it spoke only of the policy.

**Cause.** That failure ended the command at the first file.

**Fix.** It counts only at the end, and only for a certificate that is in no conflict, as staleness does.

**Cost.** None.

**Tests.** `TestAPolicyHidesNoConflict`, which failed before.
