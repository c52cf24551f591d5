# A signer in the lab

**The problem.** The lab's large zones had no signatures, and its gate was off. So it never showed what a signed registry costs. A signer's
versions depend on each other, but a scenario's changes come on their own schedule, and the authority promises no order among unconfirmed changes.

**How changes are sent.** Only the last of these was built.

| option | why, or why not |
| --- | --- |
| each change at its time, whatever came before | two neighbours in the chain can pass each other, and the gate rightly refuses one |
| one version at a time, with all that came due meanwhile | the gate would see one change a second, whatever the scenario says |
| each change alone, once those before it at its names are confirmed | the busiest name gets over a tenth of the changes, and could have only one a statement |
| the same, once they are said to be waiting | that promises nothing, and a replica may lose them |
| a change goes at once unless it builds on an unconfirmed one; held changes that are tied go as one | chosen: independent changes keep their schedule, and none waits for a later one |

Changes that edit no name in common commute, because a link that comes or goes edits the one before it. The exception is the NSEC3 record of an empty
non-terminal, which depends on all names below it. One delegation below each is kept out of the traffic, so that record stays.
`TestSignedRequestsAreValidInAnyOrder` publishes requests in random order, and verifies each step.

**The simulator** does the real arithmetic, and signatures followed RFC 6979, so a run still replays exactly. [They now share their nonces](playing-the-target.md). The gate told its meter only of the bytes that it read,
at 1 ns each, and the watch told it nothing. The simulator now knows both jobs by the names of their functions, and counts their names and signatures.
A charge in the verifier itself would be simpler. `TestReplicasPayForSignatures` fails if either function is renamed. The check of the first zone's file,
before time 0, is not charged. The first guess at the prices was a fifth too low for a re-signing, by `BenchmarkSignedCosts`.
