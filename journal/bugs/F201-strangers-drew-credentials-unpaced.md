# F201: a stranger drew a third of a replica's link in credentials

**How it showed.** A replica answered 20,000 requests a second for its credential, about 35 Mbit/s, from anyone. In the simulator, 18 Mbit/s less of a leader's 100 was enough to make ticks late on the worst paths.

**Cause.** The rate was chosen so that every witness could ask at once, and no pacer knew of these packets.

**Fix.** A replica sends 500 a second to whoever asks first, and can save up 2,000. Each of 256 classes of networks has two a second besides, so that a flood from a few networks keeps nobody else waiting. The pacer is told of all answers to strangers.

**Cost.** Of 10,000 witnesses that need a new credential at once, the last has it after 8 s, or 16 s if they share one network. A flood with forged addresses delays a first credential sooner than it did.

**Tests.** `TestThePacerIsToldWhatStrangersDraw` fails without the limit.

**Attack.** Another reader went through the fix, by reading only, and found nothing more.
