# F2113: the advice for a restored signer published nothing

**Found by.** A model that ran a registry behind live signers.

**How it showed.** The status said to run `halden serial 149`. That promised the version, and only lowered the highest serial.

**Cause.** A signed version cannot be given the next free serial, and the advice was that for unsigned zones.

**Fix.** For a signed version the status names the serial to sign with, which DNS servers will fetch too. `halden serial` says what a signed version needs.

**Test.** `TestTheAdviceForARestoredPrimaryPublishesItsZone` does what the message says.
