# F2251: an export left out a renamed key

**Found by** a model testing the operator's tools.

**How it showed.** With other names for `key` and `token`, export and setup succeeded, and the new replica could not start.

**Cause.** The export had fixed names, and skipped what was missing.

**Fix.** It takes each file from the setting that names it. Only the token and the first zone may be missing.

**Cost.** None.

**Test.** `TestAnExportHasTheFilesThatTheConfigurationNames`.
