# F966: a new machine under an old name counted as a witness that stays

**How it showed.** A reader suspected it of [F910](F910-full-certificates-went-with-the-retired-witnesses.md)'s fix, and the simulated network showed it. Two of four witnesses left, and a third came back with new keys and an empty folder. The handover did not wait for the full certificates, which only one witness of the next roster had.

**Cause.** Those that leave were counted by name.

**Fix.** One that is to have another key, and says that it has lost the old one, counts as leaving.

**Cost.** Such a handover waits as in F910. A witness that changes its keys in the ordinary way still counts as staying.

**Tests.** `TestAWitnessThatComesBackWithoutItsKeysDoesNotCountAsStaying` fails without the fix.
