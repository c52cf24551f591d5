# F26: full certificates were lost in a crash, or never made

**How it showed.** Those of the last 5 s were gone after all replicas had crashed, although they had been served. A leader that died took with it those that were still open.

**Cause.** They were served from memory and saved every 5 s, and only the leader of a round could close it.

**Fix.** One is served only once it is on this replica's disk and on another's (`full/coming.go`). The leader saves it, sends it, and asks for it back, which a replica of version 5 answers too. If a statement has none after every other replica has been asked, the leader makes its first certificate the full one. No better can be had, since no witness signs a statement once it is published.

**Cost.** A full certificate comes two syncs and a round trip later, and each replica writes a file of up to 60 KB every second. One that stands in comes 6 to 8 s late and has only the first signers, so a client with a strict policy goes on at the next, as it did before.

**Tests.** `TestWhatWasServedOutlastsAPowerCutOfAllAndOneDisk`, `TestNoneIsServedThatTheDiskRefuses` and `TestAStatementThatItsLeaderLeftOpenGetsOneAllTheSame` fail without the fix. The first replaces a test that waited 5 s before its power cut. `by-hand full-certificates` now holds in all four points.

**Attack.** A second reader found by reading that a leader which restarts serves one that only its own disk has, until another replica asks for it. To lose it takes that disk too, within seconds. The test that replaced the old one is stricter.
Since [F183](F183-full-certificates-go-with-the-replicas-disks.md) that loses nothing, for the witnesses have it before that disk does: `TestWhatALeaderServesAfterARestartOutlastsItsDisk` needed no fix.
