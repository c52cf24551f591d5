# F66: liars that took turns kept a witness from catching up

**How it showed.** With 100 liars among 400 that offered their help ten times a second, a witness took 66 s to come back, and 8,977 of its
9,054 questions went to liars.

**Cause.** Any claim of a head made its sender a source, and pushed the oldest out of the pool of 64, with its strikes or its good record.

**Fix.** A claim never evicts a source that the node chose, or that has answered well. At most 16 sources are there on their own word, and a
new one replaces such another at most once a second.

**Cost.** None that was measured. The same case takes 1.3 s, and 1.0 s without the offers.

**Tests.** `TestBugLiarsThatTakeTurnsKeepAWitnessFromCatchingUp`, which first showed it, failed before and passes now.

**Attack.** A second reader looked for a way for a claim to evict a chosen source, and found none. A liar becomes one only by an answer of use.
