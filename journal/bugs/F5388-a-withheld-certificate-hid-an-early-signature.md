# F5388: a withheld certificate hid a signature that had not yet begun

**Found by** a model testing the fix of [F5384](F5384-a-signature-was-judged-at-a-later-time.md).

**How it shows.** The registry's server answers 404 for the certificate of the statement with such a signature. A monitor that catches up says nothing.

**Cause.** Without that certificate the monitor took a later one's time for the statement's.

**Fix.** It then takes the whole period since the last certificate that it has reached, and reports a signature that was not valid throughout. The alert says that the statement could not be dated.

**Cost.** A monitor that has been away for hours may report an honest renewal, if none of its servers has that statement's certificate. An archive has them all.

**Tests.** `TestAWithheldCertificateExcusesNoSignature`.
