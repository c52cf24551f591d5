# F5071: alerts ignored `Retry-After`, and arrived shuffled

**Found by** a model testing on separate machines.

**How it shows.** A chat service takes one message in 3 s. Of twelve alerts most tries were refused, and the last message was not the domain's present state.

**Cause.** Each alert had a pause of its own, and the channel had none.

**Fix.** A 429 or a `Retry-After` rests the whole channel, for at most ten minutes. Before any alert is tried, the older ones are, until one fails. One that a later alert has overtaken keeps only its own pace, so it holds up no other.

**Cost.** In an outage each try may be two.

**Tests.** `TestAlertsArriveInOrder`.
