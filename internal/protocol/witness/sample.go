package witness

import (
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// sampleRetry is the length of a round. Of the first 32 peers, the silent are asked again
// every second round; of the next 32, every third; and so on.
const sampleRetry = 400 * time.Millisecond

// A sample is the peers that a starting witness asks what they have signed: the
// start of a random order of all its peers, fixed before any of them is heard.
//
// The witness may count any start of that order as its sample, from
// [firstSample] up. That is the same as growing the sample one peer at a time
// and waiting for all who will answer, but it never waits for the dead.
type sample struct {
	roster  *cosign.Roster    // from which it is drawn
	nonce   uint64            // odd; an answer counts only if it repeats this
	untried []int32           // the indexes of the peers not yet drawn
	members []sampled         // those drawn, in the order of drawing
	index   map[core.Peer]int // into members

	complete bool // some start of members satisfies sampleSuffices; false again only by askAnew
	answers  int  // how many of members have answered
	round    int  // counts the rounds, one each sampleRetry
	lastNews int  // the round in which an answer last came, or the sample grew
}

type sampled struct {
	peer     core.Peer // a witness that was drawn
	address  string    // empty unless it came after the peer was drawn
	asked    bool      // since its address has been known
	answered bool      // it has said what it has pending
	keeps    bool      // its answer had the notice of this witness's record
	start    time.Time // when this witness started, by the peer's clock
}

func newSample(env core.Env, roster *cosign.Roster) *sample {
	// The nonce is odd, to tell it from the zero with which predecessors are fetched.
	s := &sample{roster: roster, nonce: env.Rand.Uint64() | 1, index: map[core.Peer]int{}}
	s.untried = shuffledPeers(env, roster)
	s.begin(firstSample)
	return s
}

func shuffledPeers(env core.Env, roster *cosign.Roster) (order []int32) {
	for i := range roster.Witnesses {
		if core.Witness(roster, i) != env.Self {
			order = append(order, int32(i))
		}
	}
	shuffle(env, order)
	return order
}

func shuffle(env core.Env, peers []int32) {
	env.Rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
}

// begin draws the first n members.
func (s *sample) begin(n int) {
	s.grow(n)
	s.complete = sampleSuffices(s.roster, len(s.members), 0) // a roster of one
}

// askAnew forgets the answers so far. It keeps the members, whose addresses and keys are at hand.
func (s *sample) askAnew(env core.Env) {
	s.nonce = env.Rand.Uint64() | 1
	for i := range s.members {
		s.members[i].asked = false
		s.members[i].answered = false
		s.members[i].keeps = false
	}
	s.answers = 0
	s.lastNews = s.round
	s.complete = sampleSuffices(s.roster, len(s.members), 0) // a roster of one
}

// keepsNotice reports whether those who keep the record's notice would by themselves make the sample complete.
func (s *sample) keepsNotice() bool {
	keepers := 0
	for i, m := range s.members {
		if m.keeps {
			keepers++
		}
		if sampleSuffices(s.roster, i+1, keepers) {
			return true
		}
	}
	return len(s.members) == 0 // a roster of one
}

// redrawn returns a sample of the roster that has taken office. s may be nil.
//
// Witnesses that stay on keep their order among themselves, and newcomers fall between
// them by chance, so the new order is as random as the old. An answer tells all that its
// peer had signed, under whichever roster, so it still counts. A handover that replaces
// few witnesses therefore calls for few questions, or none.
func (s *sample) redrawn(env core.Env, roster *cosign.Roster) *sample {
	if s == nil {
		return newSample(env, roster)
	}
	next := &sample{roster: roster, nonce: s.nonce, index: map[core.Peer]int{}, untried: shuffledPeers(env, roster)}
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
	next.begin(max(firstSample, len(s.members)))
	for i := range next.members {
		m := &next.members[i]
		if index, _ := roster.Index(string(m.peer)); stays[index] && s.member(m.peer) != nil {
			if *m = *s.member(m.peer); m.answered {
				next.count(m)
			}
		}
	}
	return next
}

// order returns the indexes of all the peers, drawn or not.
func (s *sample) order() (order []int32) {
	for _, m := range s.members {
		i, _ := s.roster.Index(string(m.peer))
		order = append(order, int32(i))
	}
	return append(order, s.untried...)
}

func (s *sample) grow(n int) {
	n = min(n, len(s.untried))
	for _, i := range s.untried[:n] {
		peer := core.Witness(s.roster, int(i))
		s.index[peer] = len(s.members)
		s.members = append(s.members, sampled{peer: peer})
	}
	s.untried, s.lastNews = s.untried[n:], s.round
}

// member returns p's place in the sample, or nil.
func (s *sample) member(p core.Peer) *sampled {
	if i, ok := s.index[p]; ok {
		return &s.members[i]
	}
	return nil
}

// count notes that m has answered.
func (s *sample) count(m *sampled) {
	m.answered, s.lastNews = true, s.round
	s.answers++
	answered := 0
	for i := 0; i < len(s.members) && !s.complete; i++ {
		if s.members[i].answered {
			answered++
		}
		s.complete = sampleSuffices(s.roster, i+1, answered)
	}
}

// nextRound returns whom to ask again. After two rounds without news it doubles the sample, if
// the silence could be chance. If it cannot, the sample grows by two after five.
func (s *sample) nextRound() []*sampled {
	s.round++
	if quiet := s.round - s.lastNews; quiet >= 2 && s.couldBeBadLuck() {
		s.grow(len(s.members))
	} else if quiet >= 5 {
		s.grow(2) // an outage, it seems, which no number of questions would end
	}
	// The first in the order suffice once an outage ends, so they are asked most.
	var silent []*sampled
	for i := range s.members {
		if m := &s.members[i]; !m.answered && (!m.asked || s.round%(2+i/firstSample) == 1) {
			silent = append(silent, m)
		}
	}
	return silent
}

// couldBeBadLuck reports whether the answers so far are within three standard
// deviations of those from a network that has just its threshold alive.
func (s *sample) couldBeBadLuck() bool {
	size, alive := float64(len(s.members)), float64(s.roster.Threshold)/float64(len(s.roster.Witnesses))
	return float64(s.answers) >= size*alive-3*math.Sqrt(size*alive*(1-alive))
}

// startByPeers returns when the witness started by the median of the clocks of
// those who answered, or the zero time if it has no peers.
func (s *sample) startByPeers() time.Time {
	var starts []time.Time
	for _, m := range s.members {
		if m.answered {
			starts = append(starts, m.start)
		}
	}
	if len(starts) == 0 {
		return time.Time{}
	}
	slices.SortFunc(starts, time.Time.Compare)
	return starts[(len(starts)-1)/2]
}
