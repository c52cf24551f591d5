# Two thousand new keys

## The problem

Every new key in a roster comes with a proof of possession, and checking one takes a pairing. Nodes checked them when they first saw
the handover statement, on the machine's one thread, and the leader did so twice more. With the seven witnesses of the tests that was
invisible. A benchmark of 2,000 keys took 2.85 s on one core. If every operator re-keys, as after a flaw in key generation, the
witnesses would spend that before signing, and the clients again before they could verify the next statement.

## Options

| option | verdict |
| --- | --- |
| trust the proofs, since 1,400 operators approved the roster | No. Operators approve an id, and one key without a proof can sign for all |
| limit the new keys in one handover | It changes the rules for verifiers, and makes an emergency take many rounds of approvals |
| check on another goroutine | Machines start none, and a witness with one processor would still be held up in turns of 20 ms or more |
| **check ahead, 16 keys at a time** | Deterministic. 2,000 keys take a replica 13 s and a witness four minutes, which is little beside collecting approvals |
| **check many proofs in one product of pairings** | It halves the work, and is all that helps clients, who see a roster only once it is in office |

The roster is spread ahead of its statement like any batch, and the leader waits until enough witnesses say that they hold it. So
there was no need for a new message: a witness now says so only when it has vetted the keys. The outcome hangs on the present roster
by a weak pointer, where `OpenHandover` finds it. A strong one would have made a pinned roster keep every successor in memory.

In a product, wrong proofs can cancel: swapping two witnesses' proofs leaves their sum as it was. Each is multiplied by 128 bits
hashed from the roster's id, and a test does that swap. If a product fails, its keys are checked singly, to name the witness.

## Numbers

On one core of a busy machine, with all 2,000 keys new:

| | before | after |
| --- | --: | --: |
| checking the roster (`BenchmarkRoster`) | 2.85 s | 1.53 s |
| making or checking the handover statement (`BenchmarkHandover`) | 2.09 s, not vetted, but in one product | 0.048 s, vetted |

Still paid at the handover, up to 2 s divided by their cores: by clients, and by witnesses that are new to the roster, to whom
nothing is offered. No handover has been run with 2,000 witnesses. A roster of 2,000 new keys was proposed to four real ones, at a step
every 100 ms: all vetted it, and no tick waited over 125 ms meanwhile.

## The first pace was wrong

[A test](../e2e/crowd_test.go) takes a crowd of real witnesses, at up to ten changes a second, through four handovers: a third are
replaced, all get new keys, the threshold rises, and the authority gets a new key. Then it replaces a replica. Witnesses first took a
step every 100 ms, as replicas do. That is a tenth of a processor, and seemed nothing.

| witnesses | cores | a step every | longest wait | at a handover |
| --: | --- | --: | --: | --: |
| 120 | 24, shared | 100 ms | 0.63 s | not noted |
| 150 | 8, shared with much else | 100 ms | **10.3 s** | not noted |
| 150 | 4, of which it once got 0.7 | 100 ms | given up | **5.95 s** |
| 150 | 6 | 100 ms | **3.03 s**, statement 43 | 0.86 s |
| 150 | 7 | 100 ms | **3.62 s**, statement 43 | 0.67 s |
| 150 | 7 | 2 s | 0.47 s | 0.46 s |

We blamed the machine three times, since every node logged a stall in the same second, and twice it really was starved. Only the same number
in two runs gave it away: 43 is where the 150 new keys are proposed. All the witnesses vet at once, and 150 tenths of a processor are
more than 7. Witnesses that share a host would have met that too. [The pace now follows the processor](a-quick-handover.md#the-keys).
