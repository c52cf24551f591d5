# F94: a fuzzer failed at its own deadline

**How it showed.** `.ci/builds` failed with "context deadline exceeded", though nothing had been found: in 6 of 650 short runs.

**Cause.** With `-fuzztime 10s`, Go's fuzzer can see its deadline before the context that is derived from it, and reports that as an error.

**Fix.** Each fuzzer runs for a count, which sets no deadline. The counts are half as much again as ten seconds gave on an idle core:

| | in 10 s | now |
| --- | --- | --- |
| `FuzzSignatures` | 6,882 | 10,000 |
| `FuzzKeys` | 141,561 | 210,000 |
| `FuzzAggregates` | 214 | 320 |
| `FuzzSecrets` | 2,873 | 4,300 |

**Cost.** About 5 s, beside other steps.

**Tests.** `checker/findings/stress/fuzz-deadline` ends a fuzzer 500 times in the way that `.ci/builds` does. It shows a race, so it is run by hand.
