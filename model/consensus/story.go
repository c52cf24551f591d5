package consensus

import (
	"cmp"
	"fmt"
	"strings"
)

// story tells what those moves do, a line for each.
func (w *world) story(moves []move) string {
	var s strings.Builder
	r := w.start()
	for i, m := range moves {
		before := r.state
		r.play(m)
		fmt.Fprintf(&s, "%3d. %s", i+1, r.describe(m, &before))
		g, was := &r.leaders[m.leader], &before.leaders[m.leader]
		if m.kind != leads && g.lodged > was.lodged {
			fmt.Fprintf(&s, "; %v STAMPS %v", g.ballot, g.stamps())
		}
		if g.confirmed != was.confirmed {
			fmt.Fprintf(&s, "; %v CONFIRMS %v", g.ballot, g.confirmed)
		} else if r.barred != before.barred {
			s.WriteString("; the revocation is IN EFFECT")
		}
		if r.certified != before.certified {
			s.WriteString("; it is CERTIFIED")
		}
		s.WriteByte('\n')
	}
	return s.String()
}

// describe is for the move that has just been made.
func (r *run) describe(m move, before *state) string {
	switch g := &r.leaders[m.leader]; m.kind {
	case claims:
		if m.who != 0 {
			return fmt.Sprintf("%v claims anew, as %v", ballot(m.who), ballot(m.what))
		}
		return fmt.Sprintf("%v claims", ballot(m.what))
	case stands:
		return fmt.Sprintf("%v asks for a hand-down", g.ballot+1)
	case witnessAnswers:
		return fmt.Sprintf("witness %d promises %v, and shows %s", m.who, g.ballot, r.witnesses[m.who].beyond(holding{}))
	case replicaAnswers:
		return fmt.Sprintf("replica %d promises %v, and shows %s", m.who, g.ballot, r.replicas[m.who].plan.holding().beyond(holding{}))
	case leads:
		return fmt.Sprintf("%v leads from %v with %v; the liars showed %s", g.ballot, g.chain, g.entries, m.lie.beyond(before.leaders[m.leader].found))
	case drafts:
		return fmt.Sprintf("%v drafts %v", g.ballot, g.chain)
	case copiesPlan:
		return fmt.Sprintf("replica %d copies the plan of %v", m.who, g.ballot)
	case keepsDraft:
		return fmt.Sprintf("witness %d keeps %v", m.who, g.draft(m.what))
	case resumes:
		return fmt.Sprintf("%v counts the keepers of %v", g.ballot, r.leaders[m.who].draft(m.what))
	case signs:
		return fmt.Sprintf("%v is signed by witness %s", chain(m.what), names(m.who, "0", "1", "2", "3", "4", "5"))
	case learns:
		return fmt.Sprintf("witness %d gets certificate %d", m.who, m.what)
	case takes:
		return fmt.Sprintf("%v takes %v", g.ballot, entries(m.what))
	case recalls:
		return fmt.Sprintf("%v writes %v as a recall", g.ballot, g.orders)
	case writes:
		return fmt.Sprintf("%v writes %v", g.ballot, g.orders)
	case keepsOrders:
		return fmt.Sprintf("witness %d keeps %v", m.who, g.written[m.what-1])
	case forgets:
		return fmt.Sprintf("witness %d comes back, and has lost %v", m.who, loss(m.what))
	default:
		return fmt.Sprintf("replica %d restarts, and has lost %v", m.who, loss(m.what))
	}
}

// beyond lists what h has that g has not.
func (h holding) beyond(g holding) string {
	var parts []string
	if h.stamped != g.stamped {
		parts = append(parts, fmt.Sprintf("the stamp of %v", h.stamped))
	}
	for i, d := range h.drafts {
		if d != g.drafts[i] {
			parts = append(parts, d.String())
		}
	}
	if h.orders != g.orders {
		parts = append(parts, h.orders.String())
	}
	return list(parts)
}

func list(parts []string) string { return cmp.Or(strings.Join(parts, ", "), "nothing") }

// names lists the members of a set, given a name for each bit.
func names[S ~uint8 | ~uint32](set S, all ...string) string {
	var parts []string
	for i, name := range all {
		if set>>i&1 != 0 {
			parts = append(parts, name)
		}
	}
	return list(parts)
}

// String gives a letter for the count, a prime for the next roster, and any sub-ballot: A, B.1, C'.
func (b ballot) String() string {
	s := string(rune('A' + b.count() - 1))
	if b.roster() == next {
		s += "'"
	}
	if b.sub() > 0 {
		s += fmt.Sprint(".", b.sub())
	}
	return s
}

func (c chain) String() string {
	var parts []string
	for ; c != 0; c = c.after(1) {
		parts = append(parts, [...]string{empty: "empty", change: "change", handover: "handover"}[c.upTo(1)])
	}
	return fmt.Sprint(parts)
}

func (d draft) String() string { return fmt.Sprintf("draft %v of %v", d.chain, d.ballot) }

func (o orders) String() string {
	return fmt.Sprintf("orders %d of %v (%v, at %v)", o.serial, o.ballot, o.entries, o.head)
}

func (e entries) String() string {
	return names(e, "the revocation", "the refusal", "the withdrawal", "the repeat")
}
func (l loss) String() string { return names(l, "its promise", "its statements", "its orders") }

func (b breach) String() string {
	return names(b,
		"two statements are stamped at one number",
		"a later leader lacks a confirmed order",
		"a change is published twice",
		"something is published that was refused, revoked or withdrawn",
		"a later leader lacks a stamped statement",
		"a leader adopts a draft that does not follow its chain",
		"a sole replica cannot go on",
		"an order that was not confirmed undoes a later one that was")
}

func (s sight) String() string {
	return names(s,
		"two drafts are adopted at once",
		"a draft is found that does not follow",
		"a draft is lodged before the one that it follows",
		"orders hide a draft",
		"a change is refused that a draft holds",
		"a change is drafted after its token's revocation",
		"an adopted refusal or withdrawal gives way to the chain",
		"a draft is lodged under a spared ballot",
		"a successor stamps what it adopted",
		"a successor's successor stamps",
		"a successor adopts an order",
		"a revocation is found only on a replica",
		"a handover is adopted",
		"orders cross a handover",
		"a statement of the next roster is stamped",
		"a witness that forgot answers again",
		"too many have forgotten for the log to go on",
		"a revocation from a replica gives way to a repeat",
		"a claim may pass over the witnesses' orders",
		"a successor stamps on its predecessor's keepers")
}
