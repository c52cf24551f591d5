# F1086: `setup resolver` took every zone for the root

**How it showed.** For the log of a TLD, Unbound waited for a root zone, and resolved nothing.

**Cause.** It copied the shipped file.

**Fix.** It takes the apex from a verified snapshot, and writes both servers' files for that.

**Tests.** All of `e2e/validation_test.go` runs on the files that `setup` writes for `.` or `tld.`, but for two tests of BIND.
