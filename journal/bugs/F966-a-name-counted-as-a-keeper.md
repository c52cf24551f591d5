# F966: a new machine under an old name counted as a witness that stays

**How it showed.** A reader suspected it of [F910](F910-full-certificates-went-with-the-retired-witnesses.md)'s fix, and the simulated network showed it. Two of four witnesses left, and a third came back with new keys and an empty folder. The handover did not wait for the full certificates, which only one witness of the next roster had.

**Cause.** Those that leave were counted by name.

**Fix.** One that is to have another key, counts as leaving unless it has lately said that it can sign with the old one, and has the new one.

**Cost.** Such a handover waits as in F910. A witness that changes its keys in the ordinary way still counts as staying, while it runs.

**Tests.** `TestAWitnessThatComesBackWithoutItsKeysDoesNotCountAsStaying` fails without the fix.

**Attack.** The first fix went by the witness's word that it had lost its key. A tester lost that datagram, or started the new machine late, and the handover did not wait. Doubt now counts as leaving: `TestAWitnessThatIsNotHeardMayHaveLostItsKeys`.
Another had the approvals come while the dead machine's last hello still counted. That hello must now name the new key too.
