# F47: by keeping back addresses, the authority keeps two views apart

**How it showed.** Two halves of the honest witnesses signed rival statements, and ten minutes later none had evidence. No packet was lost between them.

**Cause.** A witness gossiped only with those who had answered its sample, never looked for the others again, and learned addresses only from the replicas.

**Tried.** Every tenth turn of gossip, a witness asks a replica and a peer where the silent of its sample are, and sends its view to one of them. Witnesses answer such questions from their own books. Contacts are signed, and only
those that were asked for are taken. So the authority must now hide every address across the split, from every honest witness, for as long as the split is to last, and so must all its accomplices.

If they do, nothing is left to try within the protocol: the roster holds no addresses, so no honest witness knows where to send a packet to the other side. It is then a cut network, and looks like a third of the witnesses being down.

**Cost.** Up to five more small packets for each witness every 10 to 20 s, while some of its sample are silent.

**Tests.** `TestBugTheAuthorityKeepsTwoViewsApart`, the first case, failed before and passes now. There the accomplices give addresses, so it has a new case in which they do not, and the authority relents after a minute.
`TestBugTheAuthorityAndAllWhoKnowKeepTwoViewsApart` is still marked.

**Attack.** A second reader saw the test fail without the search, and found that the new answers were not charged: [F211](F211-answers-about-addresses-are-not-charged.md).

**Still open.** An authority with nearly 800 accomplices that never lets one half of the honest witnesses learn an address of the other can have them sign rival statements and leave no evidence, though it cannot get two certificates. Compare `/checkpoint` and `/status` with other operators when the log stands still.
