package pacer

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A repeat makes up for a lost packet. To a witness that is only slow it is more work, and makes it slower.
// So the pacer times the answers to drafts and proposals. It believes what over half of the roster show
// of one question, since neither a quarter of liars nor a few unlucky witnesses are so many.
const (
	// smallRoster is the largest in which no repeat waits. Its repeats cost little, and luck counts for more.
	smallRoster = 100

	// On healthy paths a proposal is answered within healthyLag: 330 ms across the world, jitter and a slow sync.
	healthyLag = 400 * time.Millisecond
	// An able witness may take twice 300 ms more, and the leader may be busy with an audit.
	ableLag = healthyLag + 800*time.Millisecond
	// The answer to a draft also waits for its changes, which may need a repair.
	ableDraftLag = 2 * ableLag

	// Late answers count for lateCounts, after which a witness may be able again. They go on
	// counting while no other answers have come, up to lateCountsAtMost.
	lateCounts, lateCountsAtMost = 3 * time.Second, 10 * time.Second

	// starvedGap parts two asks of a starved witness. A statement gets a new stamp as often.
	starvedGap = 2700 * time.Millisecond

	// maxQuestions is a window of drafts and of proposals.
	maxQuestions = 2 * cosign.Window
)

// A pace is how soon a witness has answered.
type pace int

const (
	quick  pace = iota // a proposal, within [healthyLag]
	slow               // a proposal, later than that
	timely             // as an able witness does
	late               // as no able witness does
	paces
)

// lags is how long the witnesses take to answer.
type lags struct {
	witnesses int              // in the roster
	questions []*question      // oldest first; at most maxQuestions
	shownAt   [paces]time.Time // when over half last answered a question at that pace
}

// A question is a draft or a proposal that has been sent to witnesses directly.
type question struct {
	id      questionID
	asks    map[core.Peer]ask
	answers [paces]int // how many witnesses have answered at each pace
}

// A questionID has a draft's nonce, or a proposal's round.
type questionID struct {
	nonce uint64
	round wire.Round
}

// An ask is one witness's part in a question.
type ask struct {
	lastAt   time.Time
	repeated bool
	counted  [paces]bool
}

// SetWitnesses takes the size of the roster that signs.
func (p *Pacer) SetWitnesses(count int) { p.witnesses = count }

// Slow reports whether most witnesses have lately taken longer to sign than they do on healthy paths.
func (p *Pacer) Slow() bool {
	return p.shownAt[slow].After(p.shownAt[quick]) && p.env.Clock.Now().Sub(p.shownAt[slow]) < lateCounts
}

// Starved reports whether most witnesses have lately answered later than an able one can. No tick is promised then.
func (p *Pacer) Starved() bool {
	lateAt := p.shownAt[late]
	if !lateAt.After(p.shownAt[quick]) {
		return false
	}
	age := p.env.Clock.Now().Sub(lateAt)
	return age < lateCounts || age < lateCountsAtMost && lateAt.After(p.shownAt[timely])
}

// RepeatGap returns how long a witness must be left to answer before it is asked again.
// It is 0 unless the witnesses are starved: on the slowest able paths, a tick has no time to wait for a lost ask.
func (p *Pacer) RepeatGap() time.Duration {
	if p.Starved() {
		return starvedGap
	}
	return 0
}

// noteAsk is for every message to witnesses, whichever part sends it. The answer to a repeat that it missed would seem late.
func (p *Pacer) noteAsk(m wire.Message, to []core.Peer) {
	if p.witnesses <= smallRoster {
		return
	}
	var id questionID
	switch m := m.(type) {
	case *wire.Lodge:
		id.nonce = m.Nonce
	case *wire.Proposal:
		id.round = wire.RoundOf(&m.Stamp)
	default:
		return
	}
	q := p.findQuestion(id)
	if q == nil {
		q = &question{id: id, asks: map[core.Peer]ask{}}
		p.questions = append(p.questions[max(0, len(p.questions)+1-maxQuestions):], q)
	}
	now := p.env.Clock.Now()
	for _, witness := range to {
		a, asked := q.asks[witness]
		a.lastAt = now
		a.repeated = asked
		q.asks[witness] = a
	}
}

func (p *Pacer) findQuestion(id questionID) *question {
	for _, q := range slices.Backward(p.questions) {
		if q.id == id {
			return q
		}
	}
	return nil
}

// Hear times a message if it answers an ask, even one whose lodging or round has ended.
//
// An answer does not say which ask it is for. It is timed from the last, so neither loss nor an outage
// can make it seem later than it was. For the same reason, it shows that a witness is not late only if there was one ask.
func (p *Pacer) Hear(from core.Peer, m wire.Message) {
	var q *question
	isPiece := false
	switch m := m.(type) {
	case *wire.Lodged:
		q = p.findQuestion(questionID{nonce: m.Nonce})
	case *wire.Piece:
		q = p.findQuestion(questionID{round: m.Round})
		isPiece = true
	}
	if q == nil {
		return
	}
	a, asked := q.asks[from]
	if !asked {
		return
	}
	now := p.env.Clock.Now()
	lag := now.Sub(a.lastAt)
	shows := [paces]bool{
		quick:  isPiece && lag <= healthyLag && !a.repeated,
		slow:   isPiece && lag > healthyLag,
		timely: lag <= ableLag && !a.repeated,
		late:   isPiece && lag > ableLag || lag > ableDraftLag,
	}
	for pace := range paces {
		if !shows[pace] || a.counted[pace] {
			continue
		}
		a.counted[pace] = true
		q.answers[pace]++
		if q.answers[pace] == p.witnesses/2+1 {
			p.shownAt[pace] = now
		}
	}
	q.asks[from] = a
}
