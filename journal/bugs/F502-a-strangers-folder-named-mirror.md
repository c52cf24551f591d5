# F502: any folder named `mirror` beside the data could keep a witness from starting

**How it showed.** By reading: with its data in `/srv/halden`, an upgraded witness took an unrelated `/srv/mirror` for its own, could not write it, and exited at every start. So would one with an old unit, under which only the data can be written.

**Cause.** A folder that was merely found was held to the rule for one that the operator had named.

**Fix.** If `HALDEN_MIRROR` is not set, and the folder has no part of this witness's and takes none, the witness goes without a mirror. Whenever it has none, it says so at its start.

**Tests.** `TestAStrangersFolderNamedMirrorStopsNoWitness`. `TestEachWitnessOfEachLogHasItsOwnMirror` has two witnesses and two logs on one host.
