# F1164: a policy that was cut short asked for less

**How it showed.** `signers 1800`, cut to `signers 180`, was taken.

**Cause.** Nothing marks the end of a policy.

**Fix.** Its file must end with a newline, as a zone's must.

**Tests.** `cmd/halden/testdata/files.txtar`.
