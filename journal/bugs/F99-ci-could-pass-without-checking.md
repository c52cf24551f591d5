# F99: CI could pass without having checked

**How it showed.** With a warm cache the tests in `deploy` were "ok" while `halden` panicked at its start. By reading: a `gofmt` that failed passed, tests that lacked
something skipped without a word, and on few cores some steps came near Go's limit of ten minutes.

**Cause.** Go's cache does not see the programs that tests build. The status of `gofmt` was lost in an `if`. A skip is a pass.

**Fix.** CI runs tests with `-count=1` and a longer limit, and stops if `gofmt` fails. A test that lacks its program, its data or its rights ends through `prereq.Missing`, which
fails it if `CI=true`, and `.ci/run` sets that. `.ci/packages` names all the programs that tests and scripts use.

**Cost.** `.ci/run` needs root and `../shared`. On fewer than 16 cores it still leaves out the run of 2,000 processes, and says so.

**Tests.** `checker/findings/stress/cached-deploy-tests` breaks `halden` in a copy: CI's command said "ok" before, and fails now. `TestWhatIsMissingFailsOnlyInCI`.
