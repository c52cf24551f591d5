# F1001: a file that was cut short was published

**How it showed.** A copy stopped within a line in the last tenth of a zone. The rest of the delegations went, and one got half a server's name.

**Cause.** Half a line often parses.

**Fix.** A zone file or a file of edits must end with a newline (`zone/whole.go`). An unsigned file that is cut exactly between two lines cannot be told from a whole one.

**Tests.** `cmd/halden/testdata/files.txtar`.
