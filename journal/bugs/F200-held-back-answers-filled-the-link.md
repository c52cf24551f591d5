# F200: liars held long answers back, and let them go together

**How it showed.** 500 liars each asked a replica for a long part, confirmed nothing for 8 s, and then confirmed all that came. The transport sent 70 MB in a second. In the simulator, leaders of 100 Mbit/s dropped 65,000 packets, and the worst tick on the worst paths took 2.9 s where 2.3 is usual.

**Cause.** The pacer and the budgets charge an answer when the machine sends it. But it leaves only as receipts open its window, so its receiver chooses when.

**Fix.** What leaves of a long answer later than it was sent has a rate of its own, in which witnesses take turns: 512 KiB a second at a replica, and 4 MiB at a witness. The pacer is told of those bytes, and makes room. The simulator does the same.
A first try allowed a replica 4 MiB, and made a tick take 5.3 s, since these packets go before all that is paced.

**Cost.** Answers that do not fit their peer's window, and the free repeats of long answers, share that rate. A usual answer fits an open window.

**Tests.** `TestAnswersThatWereHeldBackLeaveSlowly` fails without the fix. `TestWhatIsSentBesideThePacerTakesRoom` is new. `TestAnswersThatLiarsHoldBackDoNotFillTheLink` plays the first case, with `-large`: the worst tick takes 2.3 s. A few packets were still dropped now and then: [F500](F500-answers-overfill-a-thin-link.md).

**Attack.** Another reader went through the fix, saw its test fail with the rule taken out, and found nothing more.
