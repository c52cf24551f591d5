# F5461: half a list of names passed for the whole

**Found by** a model reading the guide.

**How it shows.** A script that writes the list in place pauses, or is killed. The unit takes what is there, and stops watching the other names without a word.

**Cause.** The unit ran with `--forget`. Without that flag a monitor refused the list, and after a restart read nothing at all.

**Fix.** The unit no longer has `--forget`. A running monitor watches the new list and all that it leaves out, also after a restart. It raises `failing`, and is not well until the list is whole. With `--forget`, an `uncovered` alert names what is dropped. A name outside the zone may always go.
If a list cannot be read when the monitor starts, it no longer exits: it watches its stored names, and raises `failing`.

**Cost.** To drop a name from the unit's list now takes `halden setup monitor --forget`.

**Not chosen.** To tell a whole list by a rename, or by a longer wait, fails for a script that dies and for an editor that writes in place.

**Tests.** `TestANameThatAListLeavesOutIsStillWatched` and `TestAMonitorStartsWithItsStoredNamesIfItsListIsCutShort`.
