# F83: witnesses that return on the worst paths are too slow to sign

**How it showed.** A quarter are away for 30 s and return at 300 ms and 10%, and then another quarter die. Ticks took 4.1 to 4.8 s on a quiet zone, and 19 s at 300 changes a second.

**Cause.** A chain of round trips of up to 1.3 s each. A witness learned how long the log was only from its sample, so it asked for one run at a time. Runs of 16 statements were cut short, which cost another
trip, and their 20 packets seldom all arrived at the first try. And it asked other witnesses first, who are twice as far away as a replica.

**Tried,** and kept. A replica answers the first hello of a witness that is over 8 statements behind with its newest certificate (`Catchup.Greet`). That witness asks for all the runs at once, in halves, of a replica
if it knows no witness yet, and of a replica at every other try. It verifies everything as before. On a quiet zone the worst tick went from 4,605 ms to at most 2,805, in twelve seeds with 80 to 240 witnesses, and to 2,907 with 1,000.

With 2,000 it went from 4,135 to 2,740, and then back to 3,975, once replicas answered such questions last and counted every byte (F55, F81). They now refuse over half of the first 3,700. Asking the sample first,
still shorter runs, and no strike for a busy replica each left 3.8 to 4.4 s. The old priority gave 3.4, and is not safe against liars. Replicas that queue the questions, and do not refuse them, were not built.

**Tried,** for a busy zone. The same took the worst tick with 20 witnesses from 13.7 s to 7.1. Guessing the statements' size from the ledger's last ones misled a quiet zone, and is not kept. Each of the 30 statements needs a
trip for itself and then two or three for its 100 KB, and the log moves on meanwhile.

**Cost.** Up to one packet from each replica for a hello, and more of a mass return's questions go to the replicas, within their budget for answers. Twice as many runs can be open. No message is new.

**Tests.** `two-hundred-back-on-slow-paths` in `review/findings` failed without the change, and passes. `back-on-slow-paths-quiet`, `back-on-slow-paths` and `returning-on-slow-paths` are expected to fail.

**Attack.** A second reader looked for what liars can draw with hellos. Those are rationed to about 3,000 a second in all, and each certificate waits for room in the pacer, as an answer with addresses does.

**Still open.** On the slowest paths that count, hundreds of witnesses that return at once can need 6 s to sign again, and over 10 s in a busy zone. Ticks are late meanwhile if the threshold needs them. Let one group of witnesses catch up before you stop the next.
