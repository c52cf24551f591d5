# A head rests on no clock

**The problem.** A replica gave its head for 2 s after its leader's last word, by its own clock. A virtual machine that is paused with both of its clocks
woke and gave an old head (F2801). With a round trip of 1.6 to 1.9 s between replicas, each word was nearly too old when it came, and no head was given (F2809).

**The rule.** A head or a 404 waits for a word that was asked for after the request came. The leader answers once most of its set, and either all replicas or a panel of
witnesses, have admitted its ballot since the question. That is the check which orders already had, so there is no new message, and a leader of release 7 answers it too.
The answer also names the last certificate that has left the authority, because witnesses serve one as soon as they have it. The detection of a suspend is gone.

**What it costs.** With 10 ms between replicas, a standby's head takes 20 ms (`TestAHeadTakesTwoRoundTripsBetweenReplicas`). While a replica is away the leader asks 400 witnesses,
at most every 400 ms, so a head can take that long and a round trip. A request by number never waits for the word if its statement comes first.

| tried or weighed | outcome |
| --- | --- |
| An ordinary beat for each question | Readers can cause 200 a second. The counts of lost beats cover the last 16, which would then be 80 ms. So the question is a beat without a number |
| While a replica is away, wait for the next lodging | No extra packet, but a reader that polls the head would see each statement most of a second late |
| Ask only the other replica, and keep the lease for the witnesses | Two replicas on one paused host would still give an old head |
| Refuse at once unless the lease holds | That brings F2809 back. A replica refuses at once only if its last question has failed as well |

The lease stays for `/readyz`, and for sending followers elsewhere. No answer rests on it.

## Who stands

Two more faults came from believing replicas about the log, when only the witnesses know whether it moves.

- **F2810.** A standby followed a leader that reached no witness and did not hear it. It now claims once it hears a threshold, its leader reports fewer, and the log has stood still for an interval and 2.6 s. That must last for 3.5 s: without that, a poll from just before an outage deposed a sound leader.
  The first try asked whether the leader was in touch, and did nothing: an echo is advanced by the time for which it was held, so a cut in one direction does not show in it.
- **F2921.** A follower of an outbid minority took over by hand-down, and renewed above the majority's leader: in 34 seeds of 100. A leader that yields to a ballot now promises it, so its standbys hear of it.
  A successor without a majority does not renew before the witnesses have admitted it. With both, none of the 100 fails.
