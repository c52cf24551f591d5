# Notices of incarnation

**The problem.** [The proofs that files are the newest](proof-that-files-are-the-newest.md) left three ways to sign twice: F2470, F2471 and F2472. In each, a key signs from one record and then from another, and both are intact.
Nothing on a disk can show that. The witness asked its peers whether the log had gone on, which is neither proof of a second record nor needed for one.

**The rule.** A record that takes another's place is a new incarnation. It signs nothing until a threshold of the witnesses have its signed notice on disk. Peers show a witness that notice at each start, and a record that it does not name sits out.
A record is new after a sit-out, after an import, when its mirror has had to mend it, and when it runs without the mirror that it had in this boot. The code is [`incarnation.go`](../internal/protocol/witness/incarnation.go) and [`notices.go`](../internal/protocol/witness/notices/notices.go).

| question | chosen | not chosen |
| --- | --- | --- |
| Who is told? | A threshold. Every start already asks a random sample, which then most likely meets a keeper. So an ordinary start sends nothing more | A fixed circle of 32: every start would wait for the same few. A sample: two samples of 2,000 seldom meet |
| Which starts? | Only those of a new record | Every start: 2,000 witnesses would write 64,000 notices after a power cut, and a snapshot that had lost no vote would sit out |
| When, in a sit-out? | Once its end is in sight | At its start: built. One mistaken start from an empty folder, as with a disk that is not mounted, then cost the true folder a sit-out |
| Can a liar force a sit-out? | No: the witness believes only its own signature, on a number that is not below its own | |
| Which of two notices with one number stays? | The first | The last: if the answer were lost, the second import would never hear of the first |
| What about peers that forget? | A witness tells each new roster, and each peer that samples it | A round of the roster for ever: each new peer costs a key |
| What about earlier releases? | Their answers count, once all peers have been asked twice | Waiting for keepers: no sit-out would end during an upgrade |
| Does a first import still sit out? | Yes | Not once a threshold keep its notice: built, and [broken](bugs/F2626-notices-spared-a-second-import.md). That nobody shows a notice proves nothing |

All but the two that are marked as built were only reasoned out.

**What it does not delete.** The local rules about mirrors and exports are exact, and a notice rests on peers. So they stay.

**What is left.** A notice may reach nobody who is asked later: [F2622](bugs/F2622-earlier-releases-leave-no-notice.md). A snapshot from within one incarnation is not noticed: [F36](bugs/F36-an-old-disk-signs-twice.md). The Spin model has no notices.

[Seats](seats.md) now carry most notices in the log, and have a model of them.

**Cost.** One exchange with each peer for each new record, at 160 a second, or at 2,500 if the witness waits for nothing else. Each peer keeps about 100 bytes, and writes its file in the background at most four times a second.
