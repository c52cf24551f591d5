# F704: a handover counted newcomers that could not sign, and stopped the log for good

**How it showed.** A tester of the core emptied a newcomer's data folder while the proposal waited. It still counted as ready, and the roster took office with a bare threshold.
The newcomer then sat out, which ends only with a certificate of the new roster. None could come (B13, B23).

**Cause.** A witness that is not listed is never able, so its hello hid every other obstacle, and the replicas went by its head alone.

**Fix.** Such a witness names no head in its hellos if it sits out or its disk fails (`hindrance` in `witness/startup.go`), and is then not ready. Its `/status` and `halden doctor` say so too.

**Cost.** A handover that needs such a newcomer waits until its operator ends the sit-out, while the old roster goes on. A newcomer of an earlier release does not say.

**Tests.** `TestAHandoverDoesNotCountOnANewcomerThatSitsOut` failed before and passes now.
