# F2109: "All is well" once every signature had expired

**Found by.** A model that ran a registry behind live signers.

**How it showed.** `halden status` exited with 0, and the doctor found nothing.

**Cause.** Neither read the expiry, and each had its own list of troubles.

**Fix.** The status names signatures that expire within 48 hours, as the alert does, and the status page names those that have expired. The doctor is content with a replica only if the status is.

**Test.** `TestSummarize` and `TestTheDoctorIsContentOnlyIfTheStatusIs`.
