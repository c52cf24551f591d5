# Verifying in a browser

**The problem.** A name's past could be seen only with the program. A page should verify what it shows, a first visit with 2,000 witnesses should take under 3 s, and `go build` must stay enough.

All figures are from a busy machine, with 2,000 witnesses.

| verifier | bytes, and in gzip | reading the roster | with its proofs of possession |
| --- | --: | --: | --: |
| package `cosign` as WebAssembly, in Node.js | 7.4 MB, 2.0 MB | 0.06 s, from keys that it must trust | 17.6 s |
| a sketch on `@noble/curves`, in Chromium | 35 kB in gzip | 2.7 s | 28 s |
| **the same library, with each key's y coordinate from the archive** | 50 kB in gzip | 0.7 to 1.0 s, for the whole first page | afterwards, in a worker |

WebAssembly would have one verifier in place of two, and checks a certificate in 47 ms. But it is as slow where it matters, and is forty times the download. `go build` cannot make it, so a file of 7 MB would be committed at each change of `cosign`.
The bundled library changes only with its version, and `.ci/javascript` checks that it is what the lock file makes.

## The roster

Most of the sketch's 2.7 s went into a square root and a subgroup check for each key. The root is the same for every visitor, and takes three multiplications to check. So the archive sends it, for 192 kB more.
Sending only the sum of the keys would be smaller still, but nothing could check it.

The subgroup checks and the proofs of possession come after the first view. For that half minute the page calls nothing verified ([F5516](bugs/F5516-an-archives-page-can-vouch-for-what-is-false.md)). It matters only for a roster that nobody has checked: `halden roster show` checks the one whose id people compare, and witnesses check each successor before they sign its handover.

`go test ./internal/node/archivepage -run AVisit -v -witnesses 2000` showed the first page after 970, 679 and 660 ms. A search, and a history with a second roster, had ended after 1,690, 1,299 and 1,399 ms. That is on loopback, with a server's processor. No phone was timed.

## The history

Archives prove only the newest snapshot, so a difference comes from replaying the name's edits. If the replay does not lead to the proved present records, the archive has left an edit out, and the page says so. An edit that a later one overwrites can still be left out.

Each row is proved by a consistency proof up to the newest statement. Only rows that are shown need their own certificate, for the date. So a signed zone's many renewals cost no pairing and no old roster.

A large statement has to be fetched whole to prove one edit in it. Until the user asks for that, the rows after it show their edits as they were written, and not as differences.
