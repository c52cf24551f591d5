# A model, and an authority that thinks

The [retired roster's attack](four-ways-to-forget-a-signature.md) needs a handover, a withheld certificate, a lost disk and a restamp, in that order and at the right witnesses. The simulator's storms had each of those
and never all, because their authority follows a script, and never lies in a storm that has a handover. So we built two things that search. The model is exhaustive, but of the rules alone and with a window of 2. The thinker is
random, but plays against the real code.

## Making the model small enough

| | states, and time on one core |
| --- | --- |
| No head or ledger for a witness: it signs if *any* head allows it. Time counted only in losses | five cases, none done after 2 to 5 million states and 40 s |
| The log ends where the rival branch does; no useless pieces; only losses that take a contested vote | window 2, 5 numbers: 1.3 million, 18 s. With a handover and 6 numbers: not done after 25 s |
| One half-signed round at a time | that last case: 0.48 million, 7 s |
| The authority may throw a piece away (see below) | 0.88 million, 18 s |

**Taking rules out found two faults in the model itself.** A bar one number lower should break the promise, and did not. The one slot for a half-signed round was taken for good by the victim's first signature, so no
later certificate could be made, and every case "held". Then a bar that applies to the statement instead of the head held too. That attack keeps one round open across another, so it needs two slots. One round at a time is
therefore a real bound, and there are cases with two, and with any number at a window of 1.

The model found no hole in the present rules. With the rules of 64e21c0 it finds the retired roster's attack, in ten signatures (`model/check rules-of-64e21c0`). Writing its property down did correct the threat model, which said that a witness never builds on another statement than the one that it signed. It does, and must, once that other has a certificate.

## Is every rule needed?

In nineteen cases a rule, or a part of one, is taken out or weakened, and Spin finds two statements at one number or two conflicting certificates for each. The bar is exact: two windows less one is too little. Four of them (the sample, its two
thirds, adopting, disputed numbers) matter only for a disk that is silently old. Three rules are `true` in the model, and are needed all the same:

| rule | why |
| --- | --- |
| `authoritySigned` | The model's authority signs anything, so a forger adds nothing. Without the rule, any witness could make the others vote for rivals and stop the log |
| `changesGiveSnapshot` | It is promise 6 |
| `wellFormed` | It keeps a snapshot from being certified that resolvers cannot load |

## The thinker

Teaching the storms' authority this attack would have found this attack. The thinker has one idea instead: *a witness that knows less refuses less.* To get a piece it sends the proposal, and then one certificate at a time until the piece comes. That
keeps some witnesses far behind, and others a full window ahead of their heads, without its knowing that there is a window. It restamps the oldest statement that still gets a certificate. It has no code about retired rosters: a handover is only a statement that it makes at some number.

It does not use the simulator's links, since an adversary that owns the network has no use for a model of one. That makes a seed about 50 ms.

Seeds that broke promise 2, with a rule taken out:

| version | the fix for the retired roster | a bar one number lower | not far behind | catch up with its own record |
| --- | --- | --- | --- | --- |
| the first | 0 of 300 | | | |
| never loses more disks than the log can spare; a bug in its clocks mended; leaves out fewer moves | 5 of 400 | 2 | 6 | 0 |
| also loses ledgers, waits before it strikes, and keeps whoever has restarted out of old rounds | 2 of 400 | 2 | 2 | 0 |
| also offers a rival at each of the last numbers signed, not at one | 7 of 400 | 3 | 6 | 1 |

We adjusted it while looking at those counts, so they flatter it. But no change names a handover, except that two seeds in three now have one, and earlier.

## The mutants, in CI

They ran only by hand, because "catch up with its own record" took the storms until seed 82,400. The thinker catches that one, both halves of rule 4, and three new mutants. All 22 are caught by seed 386, in 54 s on a busy machine with five at a time. The 34 cases of
the model took 129 s there with three at a time, of which the longest took 61 s (40 s when it was quiet). CI runs the two side by side. `wellFormed` has no mutant, because no simulated authority
stamps a malformed snapshot; its test is in package `witness`.

With the new sit-out, the 7,800 storms that have a wipe among the 20,000 seeds from 200,001 all passed, at 93c4b61.
At 5d52077, with the new tree and stream, all 22 mutants were caught again, and the thinker broke nothing in 10,000 seeds from 3,000,001, in which 522,836 statements were certified.
