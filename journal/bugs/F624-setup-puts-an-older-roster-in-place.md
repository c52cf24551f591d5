# F624: `setup witness` at a stale server replaced `roster.now` by an older roster

**How it showed.** A tester of the operator's tools suspected it from the code, and a test bore it out. A witness that had lost its data might then know none of the present keys.

**Cause.** If no server showed a new statement, setup went on with the last roster that they knew of, and wrote that whatever the file held.

**Fix.** Only a roster that is shown to be in office replaces a later one. Otherwise setup keeps the file, and says so.

**Cost.** None.

**Tests.** `TestSetupAtAStaleServerKeepsALaterRoster` fails without the fix.
