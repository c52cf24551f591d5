# An IXFR across a restart

**The problem.** Since [F38](bugs/F38-a-resolver-on-an-old-disk.md), the first transfer after each start of `halden resolver` was whole. An old disk looks sound, lacks the serials that were offered since, and would make a false IXFR.
With 500,000 delegations that transfer took BIND 4.1 s and 18 MB, and it grows with the zone.

| option | outcome |
| --- | --- |
| Believe the disk | That is F38 |
| Replay the log from the disk's statement, which shows every serial that can have been offered | Not built. It would outlast a boot. But it fails after any jump, and a cache that shows an old head hides the serials after that |
| Believe the disk if the mirror names its zone | Wrong, on paper. The authority can go from a zone to another and back, so an old disk has the last zone and lacks the serial between |
| **The mirror also holds a hash of the serials** | Chosen. No restore reaches the mirror, and it is written before a zone is shown, in the file that it had already |

The hash is there only while the last process would itself have sent a difference from that zone. A boot loses it, but then the DNS server starts too.

**A second cause.** A resolver that catches up passes many versions, and kept only the last nine as bases. So the one that the server held was gone before it asked. The base that was last sent now stays. While a DNS server is down, that holds on to at most one more zone in memory.

| the first change after a restart, with BIND 9.18 and 500,000 delegations | records | until BIND has it |
| --- | --: | --: |
| as a whole transfer | 500,004 | 4.4 s |
| as a difference, after SIGKILL or SIGTERM | 4 | 22 ms |

That is one run, on a busy machine: `go test ./e2e -v -run BINDGetsADifference -resume-names 500000`.

The transfer is still whole if the process ended between a new version and its transfer, or while it caught up.
