# F2666: version 7's monitor exits with 0 beside the new form of evidence

**Found by** a model testing the fix of [F2031](F2031-a-rival-is-dropped-in-catching-up.md), which made that form.

**How it shows.** The only evidence is a rival that is held against a later certificate. The monitor of 2b0540e1 reports that the server's evidence proves nothing, and exits with 0. This release's exits with 3.

**Cause.** A monitor passes over evidence that it cannot check, or any server could raise its alarm.

**Still open.** That program cannot be changed, and no form that it knows fits such a rival. It exits with 1 only if every server breaks off `/evidence`, or if a file of a hidden change with a true stamp is cut short. A server would have to make up the second, and the first would hide the evidence from `curl` too. Neither was built. Upgrade monitors first.

**Test.** `TestBugVersion7sMonitorMissesEvidenceAgainstALaterCertificate` is expected to fail.
