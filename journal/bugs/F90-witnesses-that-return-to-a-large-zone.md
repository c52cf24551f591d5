# F90: witnesses that return to a large, busy zone are too slow to sign

**How it showed.** A quarter are away for 90 s from a zone of 200,000 names with 1,000 changes a second, and then another quarter die. Ticks took up to 6.4 s, and after 150 s away 11.1.

**Cause.** A witness must get the zone or the changes that it missed, whichever is less, and sign within 5 s of its start. It replayed and jumped at once, so that liars could not stall it by either, and the two shared its link.
The jump asked each peer for two parts at a time, which filled a quarter of the link, and a busy peer's refusal cost it a rest.

**Tried,** and kept. Six parts are asked of each peer, and questions wait for their turn ([F83](F83-witnesses-that-return-on-slow-paths.md)). A replay of over 16 MB waits while the jump has averaged 3 MB a second, not counting the first 1.5 s.
Only verified parts of the present transfer count, and that clock is never set back, so liars can hold up the replay for 1.5 s, or else by bringing the zone.

The worst tick of `back-to-a-large-zone` is now 1.9 s, and that of `returning-to-a-busy-zone` 2.5. The second has nothing to spare: its parts are 35 MB, and with two other seeds the worst tick took 3.3 and 4.9 s. So it is with few peers: the first, with 20 witnesses in place of 40, took 5.2 s.

**No fix is possible** for a zone much larger than that. A signer must hold the whole snapshot, and a link of 100 Mbit/s passes 75 MB in the 6 s from a start to a tick's deadline. If both the zone and the missed changes are more, it cannot be in time.
Between about 30 MB and that, what is lost is round trips and the slow start of each path, and no more was tried.

**Cost.** Where no peer can serve a jump, a heavy replay begins 1.5 s later. On links of 10 Mbit/s, which the promise does not cover, the wider window loses more packets: the worst tick went from 21 s to 26.

**Tests.** Both scenarios failed before and pass now; CI plays the first. `TestAJumpThatIsNotFedDoesNotHoldUpReplay` has the rule. `back-over-a-thin-link` is the sum at a tenth of the size.

**Attack.** A second reader saw the test fail without the rule. The sum holds, for bytes as they are sent, and says nothing of the cases from 30 to 75 MB, which are open and not impossible. `back-over-a-thin-link` shows only the impossible part.
`returning-to-a-busy-zone` has left CI, and the check of the promises still plays it.

**Measured again** with compressed parts and chunks, `back-over-a-thin-link` is no longer impossible by its bytes. It still fails, since the witness overfills its own link. [Playing the target](../playing-the-target.md#the-aims) has the figures.

**Mended, up to the link's limit.** The witness now fetches the zone or the changes, and not both. `back-over-a-thin-link` went from a worst tick of 18 s to 2.7, and passes: its zone takes 5 to 5.5 s, where the bytes alone take 4.5.
[Coming back to a busy zone](../coming-back-to-a-busy-zone.md) has each step. `back-over-a-thinner-link` has half that link, and is expected to fail. Its bytes take 9 s, and the witnesses have caught up after 12 at the median.

**Still open.** A witness must fetch the zone or the changes that it has missed before it signs. If both take over 5 s of its link, ticks are late while the threshold needs it. That is so after minutes away from a busy zone of over 200,000 names.
Let one group of witnesses catch up before you stop the next.
