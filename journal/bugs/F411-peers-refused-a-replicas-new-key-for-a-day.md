# F411: peers refused a replica's new key for a day

**How it showed.** A replica made a new transport key while its clock was an hour behind. With the clock put right, its peers went on refusing it. A rollback to version 5 during a change of the authority's key would have started with a key that they refuse.

**Cause.** Since the fix of [F180](F180-a-stolen-data-folder-outlasts-a-change-of-key.md), peers change keys only on a later word of the authority, and a running replica asked for one only once a day.
And while there was a next key, the transport key from before stayed in the folder.

**Fix.** A peer that has refused a credential says so when it next asks, and the replica then has its key vouched for again, if the last time was over 10 s ago (`keepEndorsed` in `transport/identity.go`).
A replica that has a key which it will not save empties `transport.key`.

**Cost.** One byte of an ask's padding. A stranger can draw a signature by the authority's key every 10 s, of a text that it cannot choose.

**Tests.** `TestANewKeyFromAWrongClockIsSoonBelieved` and `TestAKeyThatWasGivenUpIsNotLeftInTheFolder` fail without the fix. `TestAStrangerDrawsFewSignatures` holds the bound.
