# F2011: a repeat is published twice by an empty replica with a longer interval

**Found by** a model testing the authority.

**How it showed.** A log had run at 10 ms. Its replica came back with an empty disk and the default interval, and published a change of a minute ago again.

**Cause.** The replica goes by certificates to find the statement that is ten minutes old. It took a missing certificate for an old one.

**Fix.** A statement counts as old only on proof: its certificate, which is sent for, or the replica's own ten minutes of running. Until then it reads further back.

A ledger whose limits keep less than ten minutes takes no such certificate. The first fix went by the interval there, and a test showed the repeat again. The replica now checks the certificates that come with the statements that it reads back.

**Cost.** After the loss of its disk a leader takes no change until that certificate has come.

**Test.** `TestAnEmptyDiskAndALongerIntervalShortenNoMemoryOfKeys` and `TestNorDoesALedgerThatKeepsLittleGoByItsPresentInterval`.
