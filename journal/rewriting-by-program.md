# Rewriting the protocol by program

**The problem.** The protocol was hard to read for two reasons that have nothing to do with its design. Hundreds of statements did several things at once, and its words were a private dialect in which one word often had several meanings.
Many people edit that code at once, so a change by hand to every file could never be merged.

**The decision.** [A program](rewrite/main.go) makes both changes, and can be run again on any later commit. [`rewrite/apply`](rewrite/apply) runs it, commits, and checks the result in about 15 minutes of CPU. It is kept here, and is no part of the product.

| step | what it does | on the first commit that it was tried on |
| --- | --- | --- |
| unpack | Moves a call or an assignment out of the header of an `if` or a `switch`. Gives each of three or more assignments a line, in an order in which none sees another's result | 151 files, and 648 lines more. It left five statements whose order it could not show to be safe |
| rename | Follows [a list of words](rewrite/words.txt), by the types, and rewrites comments, mutants, file names and the glossary. It skips a name that would clash with another or hide one | 183 declarations in 174 files |

**The proof** is that no trace changes. `halden-lab traces` hashes the bytes and times of every message in 200 storms, which run 79% of the authority's statements and 82% of the witness's.
The authority's tests give such hashes with `-traces`, and have the orders, thefts and agents that storms lack. The signer and the roll call were moved into packages of their own under the same check.

**What failed.**

- The first hashes were of storms that ended at once, because an `Echo` has no encoding and the simulator took the panic for a violation. Each line now shows its steps and violations, and a test compares a hashed storm with a plain one.
- Renaming `wire.Guard`, `wire.Warrant` and `wire.Writ` changed the frozen samples of the last release, which are drawn from the names of messages and fields. One trace changed too. So those names stay, and the glossary explains them.
- Moving the signer left all 200 storms as they were, and changed the traces of the tests that have an agent. Their disk knows a job by its function's name.

**Not chosen.** `gopls rename` takes one name at a time, and a list of positions is out of date after the next commit. A search and replace cannot tell the five meanings of `keeper` apart.

## The moves

These parts have packages of their own, each moved under the same check: the authority's `election`, `standby`, `followers`, `holders`, `underway`, `inbox`, `succession`, `orderbook`, `canvass`, `signer`, `blobs`, `journal`, `receipts`, `access` and `evidence`, and the witness's `acceptor`, `candidates`, `certificates`, `sample`, `announce`, `notices`, `rollcall`, `evidence`, `gossip` and `payload`.
Each door costs about 100 lines. `Replica` still has 331 methods, and `Witness` 79. These are left:

| package | files | what makes it hard |
| --- | --- | --- |
| `issuer` | `issue.go`, `publish.go`, `release.go`, `ahead.go` | Drafting reads the chain, the gate, the stream, the handover and the term. Each pending statement also holds the leader's progress with it. The chain needs a door first |
| `chain` | `chain.go`, `unheld.go` | A new head can end the lead and change the roster in the middle of a call. It would have to return those as events |
| the end of a claim | `claiming.go`, `leader.go` | It fetches payloads and orders, and then builds every part of a leader |
| admission and verdicts | `admission.go`, `refusals.go`, `verdicts.go` | Not tried |

Tests find some jobs by their functions' names, and the mutants find rules by their text. An assertion stops the node, so it may state only what no peer, disk or clock can bring about.

**The replica** went from 438 methods to 331 in seven moves, and package `authority` from 10,010 lines to 7,015. The largest new type, the inbox, has 37 methods. Neither aim is met: 331 is far from 80, and the authority with its parts grew by 1,222 lines.
A search for unreachable functions found none to delete. Most parts ask the replica for a view, which is a struct of what they may know. In a profile of the tests of signers and thefts, making those views took about 1% of the CPU.
The hashes were compared after the first, the fifth and the last move. All 200 storms were the same, and so were 947 of the 952 networks of the quick tests.
The other five differ between any two runs: they are of `TestACrashAmongTheConvertersRemovalsLosesNothing`, `TestChangesThatWouldBreakTheZone` and `TestEveryWitnessCanShowItsOperatorTheProposedRoster`.
A search for paths missed two mutants, whose folder is a constant. `TestMutantsFitTheSource` in `lab/sim` finds those in a second, so run it after each move.

**The witness** went from 194 methods to 79, and its largest part, the acceptor, has 48. It grew by 841 lines, of which 456 are code and the rest comments, imports and blank lines.
The signing record stays in package `witness`, because the rules read most of its fields, and a door would hide nothing.
Equal hashes did not show one harm. A test counted pairings by replacing the running witness's `env`, of which each part has its own copy, so it would have passed with a count of zero. It now counts from the start, and fails at zero.
