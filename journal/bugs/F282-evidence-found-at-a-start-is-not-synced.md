# F282: evidence that a witness found at its start could still be lost

**How it showed.** A witness was killed after it had renamed a file of evidence, and before it had synced the folder. It started again, and served that evidence. A second later it lost its power, and the evidence was gone.

**Cause.** Whatever file it found at a start counted as saved. It is a sibling of [F185](F185-evidence-is-served-before-it-is-saved.md).

**Fix.** A witness that finds evidence at its start syncs the folder. If that fails, the chores write it again.

**Cost.** One sync at the start of a witness that holds evidence.

**Tests.** The witness's `TestEvidenceThatIsFoundAtAStartIsSynced`, which is the first case, failed before and passes now. The replica's test of that name passed as it was.

**Attack.** A second reader found nothing, by reading.
