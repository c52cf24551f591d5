# F290: after a long outage, a refused change gets 503 for another minute

**How it showed.** A change was refused while the witnesses were away for 70 s. Once they were back, each repeat got 503 for 61 s, and only then its 422. After an outage of 30 s the refusal came at once.

**Cause.** Since F190 a refusal is told only with a later statement, and since F191 only within 40 s by the ticks. After a longer outage that time is over before it has begun, and the refusal still binds for 60 statements.

**Tried.** Nothing was built. To count the 40 s from that later statement is not safe as it stands: a replica that starts from a compacted log keeps refusals by the ticks, and would let a copy through while another tells the refusal.

**Tests.** `TestBugAChangeThatWasRefusedInALongOutageIsToldSoOnceThatEnds` is expected to fail.

**Still open.** A change that the gate refuses during an outage of the witnesses of over 40 s gets "not known" for a minute after the outage too, and so does a whole zone that was sent while another change waited. No answer is wrong, and other changes go on. Send it again after that minute.
