# F2666: version 7's monitor exits with 0 beside the new form of evidence

**Found by** a model testing the fix of [F2031](F2031-a-rival-is-dropped-in-catching-up.md), which made that form.

**How it shows.** The only evidence is a rival that is held against a later certificate. The monitor of 2b0540e1 reports that the server's evidence proves nothing, and exits with 0. This release's exits with 3.

**Cause.** A monitor passes over evidence that it cannot check, or any server could raise its alarm.

**Why no fix was kept.** That program cannot be changed, and no form that it knows fits such a rival. Upgrade monitors first.

**Tried,** with both real monitors and a test's server ([the patch](../alarming-an-old-monitor.patch)). The server sends its evidence, then the beginning of another file, and breaks off.

| that beginning has | version 7's monitor exits with | and beside a server that shows no evidence | this release's |
| --- | --- | --- | --- |
| only the first line | 1 | 0 | 3 |
| a made-up hidden change, with the rival's stamp | 1 | 0 | 3 |
| that, and the rival's statement | 1 | 1 | 3 |

An authority that cheats shows no evidence, so only the last would help. But this form of evidence has no statement, and a node that got it from a peer has never seen one. And all three broke the guides' way to publish evidence: `curl` exited with 18, and `halden verify` refused its file. So none was kept.

**Cost.** None, since nothing has changed.

**Ended** by [Old programs go](../old-programs-go.md). That program is no longer supported, so its test is deleted. Upgrade monitors.
