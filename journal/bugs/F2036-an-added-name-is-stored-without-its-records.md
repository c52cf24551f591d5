# F2036: a light monitor missed a hijack after a name was added

**Found by** a model testing the clients.

**How it showed.** A name was added in a run that saw no new statement, or was killed. The monitor said that it watched that name's server, and exited with 0 when the server's address was replaced.

**Cause.** The place was two files. The list of names was stored at once, and the records that were fetched for them only if the place moved.

**Fix.** The place is one sealed file, `halden-monitor/v2`, with the names in it. It is stored whenever the names, the statement or the set of proved names changes. The two files of an earlier version are still read, and a name in them that has no proof is taken as new, so its records are printed again.

**Cost.** Each save reads the stored place once, for its names. An earlier version cannot read the new file.

**Tests.** `TestAnAddedNameIsStoredWithWhatItRestsOn`, which failed before in all three of its stories.
