package wire

import "testing"

// Liars can keep out a witness's message of over 32 KiB, unless the node has asked for it. So every kind
// that may be so long is the answer to a question that [Invites] it, or is sent by the leader too.
// A Lodge may come only by courier, but an honest one is short: no more than a packet of changes rides in it.
func TestNothingRestsOnALongMessageThatWasNotInvited(t *testing.T) {
	answers := map[string]Message{
		"Pending": new(AskPending), "Entries": new(AskEntries), "Certificates": new(AskCertificates),
		"Anchor": new(AskAnchor), "Part": new(AskPart), "Evidence": new(Gossip), "Deposits": new(Search), "Promise": new(Claim), "Pledged": new(PassClaim),
		"EvidenceAgainstLater": new(Gossip),
	}
	for _, k := range Kinds() {
		byLeader := k.Name == "Proposal" || k.Name == "Lodge" || k.Name == "Published"
		if k.From&Witnesses != 0 && k.Size > 32<<10 && !byLeader && !Invites(answers[k.Name]) {
			t.Errorf("nothing invites a %s", k.Name)
		}
	}
}
