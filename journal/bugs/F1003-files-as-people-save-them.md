# F1003: files as people save them were misread, or refused without the cause

**How it showed.** A byte-order mark became part of a zone's first name, or of a token. A roster with CRLF was only called invalid. A huge file in place of a small one filled the memory.

**Cause.** Each command read its files by itself, whole, and as they were.

**Fix.** All go through `internal/userfile`, which has a limit for each. It decodes text that people edit, and says what has happened to text that is hashed or signed.

**Tests.** `cmd/halden/testdata/files.txtar` and `TestEndlessEditsAreRefused`.
