# F47: by keeping back addresses, the authority keeps two views apart

**How it showed.** Two halves of the honest witnesses signed rival statements, and ten minutes later none had evidence. No packet was lost between them.

**Cause.** A witness gossiped only with those who had answered its sample, never looked for the others again, and learned addresses only from the replicas.

**Tried.** Every tenth turn of gossip, a witness asks a replica and a peer where the silent of its sample are, and sends its view to one of them. Witnesses answer such questions from their own books. Contacts are signed, and only
those that were asked for are taken. So the authority must now hide every address across the split, from every honest witness, for as long as the split is to last, and so must all its accomplices.

**No fix is possible.** Take one half of the honest, 601. In one run the authority and the 799 are honest, and the other 600 have never been up. In another the 600 are up and sign a rival, and the authority and the 799 behave towards the 601 as in the first.
The roster holds no addresses, so that a witness can move without a handover, and a name need be no domain. So an address is learned only from a replica, a peer, or a packet from its owner, and no packet crosses. The 601 hear the same in both runs.
They must sign in the first, where a threshold is able, and so they sign in the second; and evidence takes both stamps, which none of them has. The proof rests on that format: only addresses from a source that is neither the authority nor a peer would break it.

**Cost.** Up to five more small packets for each witness every 10 to 20 s, while some of its sample are silent.

**Tests.** `TestBugTheAuthorityKeepsTwoViewsApart`, the first case, failed before and passes now. There the accomplices give addresses, so it has a new case in which they do not, and the authority relents after a minute.
`TestBugTheAuthorityAndAllWhoKnowKeepTwoViewsApart` is still marked.

**Attack.** A second reader saw the test fail without the search, and found that the new answers were not charged: [F211](F211-answers-about-addresses-are-not-charged.md). Another found the proof sound, for rosters without addresses.

**Still open.** An authority with nearly 800 accomplices that never lets one half of the honest witnesses learn an address of the other can have them sign rival statements and leave no evidence, though it cannot get two certificates. Compare `/checkpoint` and `/status` with other operators when the log stands still.
