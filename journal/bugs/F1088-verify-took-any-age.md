# F1088: `halden verify` took an old checkpoint for valid

**How it showed.** Its first example pipes `/checkpoint` into it, and a certificate of any age passed.

**Cause.** `--max-age` was off by default.

**Fix.** It is a minute, as for every other reader. Certificates that conflict are evidence at any age.

**Tests.** `defaults.txtar`.
