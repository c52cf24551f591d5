# F71: the guide's rebuild failed as written, and an export lacked files

**How it showed.** Every replica made by `setup` exited for want of `first.zone`. One made from an export exited for want of the files of `[https]` or
`[primary]`.

**Cause.** A replica with an empty ledger insisted on the first zone. The export had a fixed list of files. No test followed the guide on nodes made
by `setup`.

**Fix.** With `--rebuild`, or with a `roster.now`, a missing first zone does not stop a replica. If the log has not begun after all, it says so, and
never begins an empty one. An export has the files that the configuration names. The guide lists those, and their owner.

**Cost.** An export now holds the TLS and TSIG keys too.

**Tests.** `TestTheAuthoritysRecoveriesWorkAsWritten` and `TestAWitnesssRecoveriesWorkAsWritten` take their commands from the guides, with and without
limits; the test stands in for systemd, and the logs are too short to be pruned. The first fails without the fix. `TestSetupOnAFullDiskChangesNothing`
ends with an export. `setup-rebuild-as-written.sh` and `setup-export-lacks-files.sh` now pass.

**Attack.** A second reader read the export and the start without a first zone, and found nothing.
