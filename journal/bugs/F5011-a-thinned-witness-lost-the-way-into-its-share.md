# F5011: a thinned witness that lost its state never served parts of its share again

**Found by** a model testing upgrades and disks. Release 0.8.0 has it.

**How it showed.** After the loss of `ledger.state`, `/entry/N` said "pruned" for whole stripes of the share, and peers could not fetch them. The status said that all was well.

**Cause.** A stripe can be served only with the hashes of the log before it. Those lie outside the share, and only the saved state knew where. The search for holes looked only at a statement's own records.

**Fix.** A stripe lacks its first statement while those hashes are missing. Fetching that statement brings them back. The scrub looks for them too.

**Test.** `TestAThinnedWitnessThatLosesItsStateServesItsShareAgain`.
