# Witnesses outside the roster

**The problem.** Stock C2SP witnesses exist, and can cosign Halden's checkpoints as they are. But nothing collected their lines, and no policy could demand one.

| who collects, and where it is served | why not |
| --- | --- |
| the leader, in every certificate | The tick would wait for strangers, and the authority would choose them |
| each reader asks the witness | A witness would get a request a second from every reader |
| an archive, at a URL of its own | The client's one gate for policies would need a second source, with its own waits and fallbacks |
| **an archive, as further lines of its full certificates** | |

A client with a policy already asks for the full certificate, and takes a later one if that falls short. So the client changed in two lines: it keeps the cosignatures in its mark, and in a saved proof.

A full certificate may be cached for ever, so it must not leave before the lines have come. The archive asks when the statement is published, about a second before the full certificate closes, and then waits up to a second more.
It does not wait for a witness that was late or failed the last time. Otherwise one that hangs would delay every reader with a policy.

With `litewitness` 0.6.1, the .gov zone and four witnesses on one busy machine, a follower that demands it got 20 statements 1,024 ms after their stamps in the median, and 1,043 at worst. That is the usual wait for a full certificate.
At an archive that also asked a witness that hangs and one that talks nonsense, it was 1,016 and 1,029 ms.

The archive has no keys of those witnesses, and checks only the form of their lines. A reader tries every line under a key's name, so one witness cannot hide another's line behind a false one.

**A cosignature must not be much older than the stamp.** The threshold could otherwise stamp an old statement anew, attach its old cosignature, and have it pass for fresh.

**An outside witness never counts among a handover's approvals.** Taking it for present would let "this witness, or ten in Japan" be met by a roster of puppets that call themselves Japanese.
The cost: under a policy that demands one, the later certificate must meet the policy by the old roster's keys too. So if a roster's witness that the policy also names changes its key, the client stops until its owner pins the new roster.
