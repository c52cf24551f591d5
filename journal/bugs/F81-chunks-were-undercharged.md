# F81: the pacer undercharged chunks, so one witness overfilled the link

**How it showed.** One witness kept asking a leader of 100 Mbit/s for chunks, and ticks took 7.1 s.

**Cause.** The pacer charged a message its bytes and one packet's overhead. A chunk is up to nine packets, one of them a parity.

**Fix.** `wire.Lane.Cost` counts every packet, the parity and the free repeats. The pacer and the fetcher's own budget charge that.

**Cost.** A replica on its least link serves a fifth fewer chunks. The fetcher's budgets rose by about as much as they had been undercharged, to 8 and 80 MiB a second.

**Tests.** `TestBugChunksOverfillThePacedLink`, the first case, failed before. Its worst wait is now 2.1 s, as in the control.

**Attack.** The charge was right, but two things passed no pacer: [F200](F200-held-back-answers-filled-the-link.md) and [F201](F201-strangers-drew-credentials-unpaced.md).
