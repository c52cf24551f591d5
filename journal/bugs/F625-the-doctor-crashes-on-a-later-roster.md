# F625: `halden doctor` crashed on a witness that had a `roster.now`

**How it showed.** After the fix of F623, in `TestTheFoldersOfAnEarlierCommitOpenWithNothingLost`. It had been so for every witness that was listed in its `roster.now`, if no server gave the roster in office.

**Cause.** That file is read without its BLS keys, and the doctor asked it for one.

**Fix.** `config.ListedIn` compares with the roster's lines.

**Cost.** None.

**Tests.** `TestKeysAreFoundInTheLaterRoster` fails without the fix.
