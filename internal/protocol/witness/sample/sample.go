package sample

import (
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// Retry is the length of a round. Of the first 32 peers, the silent are asked again
// every second round; of the next 32, every third; and so on.
const Retry = 400 * time.Millisecond

// Rules are the start-up rules about a sample.
type Rules struct {
	First    int // the least number of peers that are asked
	Suffices func(roster *cosign.Roster, size, answered int) bool
}

// A Sample is the peers that a starting witness asks what they have signed: the
// start of a random order of all its peers, fixed before any of them is heard.
//
// The witness may count any start of that order as its sample, from
// Rules.First up. That is the same as growing the sample one peer at a time
// and waiting for all who will answer, but it never waits for the dead.
//
// A nil sample has no members, and is not complete.
type Sample struct {
	rules   Rules
	roster  *cosign.Roster    // from which it is drawn
	nonce   uint64            // odd; an answer counts only if it repeats this
	untried []int32           // the indexes of the peers not yet drawn
	members []Member          // those drawn, in the order of drawing
	index   map[core.Peer]int // into members

	complete bool // some start of members suffices; false again only by askAnew
	answers  int  // how many of members have answered
	round    int  // counts the rounds, one each Retry
	lastNews int  // the round in which an answer last came, or the sample grew
}

// A Member is a peer that has been drawn.
type Member struct {
	Peer     core.Peer // a witness that was drawn
	address  string    // empty unless it came after the peer was drawn
	Asked    bool      // since its address has been known
	Answered bool      // it has said what it has pending
	keeps    bool      // its answer had the notice of this witness's record
	start    time.Time // when this witness started, by the peer's clock
}

// Draw returns the first sample of a start.
func Draw(env core.Env, roster *cosign.Roster, rules Rules) *Sample {
	// The nonce is odd, to tell it from the zero with which predecessors are fetched.
	s := &Sample{rules: rules, roster: roster, nonce: env.Rand.Uint64() | 1, index: map[core.Peer]int{}}
	s.untried = core.ShuffledPeers(env, roster)
	s.begin(s.rules.First)
	return s
}

// Complete reports whether enough have answered.
func (s *Sample) Complete() bool { return s != nil && s.complete }

// Roster returns the one from which the sample is drawn, or nil.
func (s *Sample) Roster() *cosign.Roster {
	if s == nil {
		return nil
	}
	return s.roster
}

// Members returns those drawn, in the order of drawing.
func (s *Sample) Members() []Member {
	if s == nil {
		return nil
	}
	return s.members
}

// Circle returns the first members, which stand for the roster.
func (s *Sample) Circle() []Member {
	if s == nil {
		return nil
	}
	return s.members[:min(s.rules.First, len(s.members))]
}

// Answers counts the members that have answered.
func (s *Sample) Answers() int {
	if s == nil {
		return 0
	}
	return s.answers
}

// Nonce returns the number that an answer must repeat. s must not be nil.
func (s *Sample) Nonce() uint64 { return s.nonce }

// begin draws the first n members.
func (s *Sample) begin(n int) {
	s.grow(n)
	s.complete = s.rules.Suffices(s.roster, len(s.members), 0) // a roster of one
}

// askAnew forgets the answers so far. It keeps the members, whose addresses and keys are at hand.
func (s *Sample) askAnew(env core.Env) {
	s.nonce = env.Rand.Uint64() | 1
	for i := range s.members {
		s.members[i].Asked = false
		s.members[i].Answered = false
		s.members[i].keeps = false
	}
	s.answers = 0
	s.lastNews = s.round
	s.complete = s.rules.Suffices(s.roster, len(s.members), 0) // a roster of one
}

// KeepsNotice reports whether those who keep the record's notice would by themselves make the sample complete.
func (s *Sample) KeepsNotice() bool {
	keepers := 0
	for i, m := range s.members {
		if m.keeps {
			keepers++
		}
		if s.rules.Suffices(s.roster, i+1, keepers) {
			return true
		}
	}
	return len(s.members) == 0 // a roster of one
}

// Redrawn returns a sample of the roster that has taken office.
//
// Witnesses that stay on keep their order among themselves, and newcomers fall between
// them by chance, so the new order is as random as the old. An answer tells all that its
// peer had signed, under whichever roster, so it still counts. A handover that replaces
// few witnesses therefore calls for few questions, or none.
func (s *Sample) Redrawn(env core.Env, roster *cosign.Roster) *Sample {
	next := &Sample{rules: s.rules, roster: roster, nonce: s.nonce, index: map[core.Peer]int{}, untried: core.ShuffledPeers(env, roster)}
	stays := make([]bool, len(roster.Witnesses))
	var staying []int32
	for _, before := range s.order() {
		was := &s.roster.Witnesses[before]
		if i, ok := roster.Index(was.Name); ok && roster.Witnesses[i].TransportKey.Equal(was.TransportKey) {
			stays[i], staying = true, append(staying, int32(i))
		}
	}
	for place, i := range next.untried {
		if stays[i] {
			next.untried[place], staying = staying[0], staying[1:]
		}
	}
	next.begin(max(s.rules.First, len(s.members)))
	for i := range next.members {
		m := &next.members[i]
		if index, _ := roster.Index(string(m.Peer)); stays[index] && s.Member(m.Peer) != nil {
			*m = *s.Member(m.Peer)
			if m.Answered {
				next.Count(m)
			}
		}
	}
	return next
}

// order returns the indexes of all the peers, drawn or not.
func (s *Sample) order() (order []int32) {
	for _, m := range s.members {
		i, _ := s.roster.Index(string(m.Peer))
		order = append(order, int32(i))
	}
	return append(order, s.untried...)
}

func (s *Sample) grow(n int) {
	n = min(n, len(s.untried))
	for _, i := range s.untried[:n] {
		peer := core.Witness(s.roster, int(i))
		s.index[peer] = len(s.members)
		s.members = append(s.members, Member{Peer: peer})
	}
	s.untried, s.lastNews = s.untried[n:], s.round
}

// Member returns p's place in the sample, or nil.
func (s *Sample) Member(p core.Peer) *Member {
	if s == nil {
		return nil
	}
	if i, ok := s.index[p]; ok {
		return &s.members[i]
	}
	return nil
}

// Count notes that m has answered.
func (s *Sample) Count(m *Member) {
	m.Answered = true
	s.lastNews = s.round
	s.answers++
	answered := 0
	for i := 0; i < len(s.members) && !s.complete; i++ {
		if s.members[i].Answered {
			answered++
		}
		s.complete = s.rules.Suffices(s.roster, i+1, answered)
	}
}

// NextRound returns whom to ask again. After two rounds without news it doubles the sample, if
// the silence could be chance. If it cannot, the sample grows by two after five.
func (s *Sample) NextRound() []*Member {
	s.round++
	if quiet := s.round - s.lastNews; quiet >= 2 && s.couldBeBadLuck() {
		s.grow(len(s.members))
	} else if quiet >= 5 {
		s.grow(2) // an outage, it seems, which no number of questions would end
	}
	// The first in the order suffice once an outage ends, so they are asked most.
	var silent []*Member
	for i := range s.members {
		if m := &s.members[i]; !m.Answered && (!m.Asked || s.round%(2+i/s.rules.First) == 1) {
			silent = append(silent, m)
		}
	}
	return silent
}

// couldBeBadLuck reports whether the answers so far are within three standard
// deviations of those from a network that has just its threshold alive.
func (s *Sample) couldBeBadLuck() bool {
	size, alive := float64(len(s.members)), float64(s.roster.Threshold)/float64(len(s.roster.Witnesses))
	return float64(s.answers) >= size*alive-3*math.Sqrt(size*alive*(1-alive))
}

// StartByPeers returns when the witness started by the median of the clocks of
// those who answered, or the zero time if it has no peers.
func (s *Sample) StartByPeers() time.Time {
	var starts []time.Time
	for _, m := range s.members {
		if m.Answered {
			starts = append(starts, m.start)
		}
	}
	if len(starts) == 0 {
		return time.Time{}
	}
	slices.SortFunc(starts, time.Time.Compare)
	return starts[(len(starts)-1)/2]
}
