package authority

import (
	"fmt"
	"sort"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// A client sends copies of a request to several replicas, and one may arrive long after another
// has been answered. It must then come to nothing. So a replica remembers what became of every
// change since some moment, its horizon, and acts on no request that was sent before that.

const (
	// The key of a published change is remembered for keptFor and for keptStatements, however many changes those
	// hold. Nodes keep that much, so a rebuilt authority can read them back.
	keptStatements = 600
	// The horizon is at most keptFor ago. It is nearer if keptRefusals have come since.
	keptFor      = 10 * time.Minute
	keptRefusals = 1 << 16

	markEvery = time.Second
)

var errTooOld = fmt.Errorf("%w: this replica cannot tell what has happened since the request was sent: send it again", ErrUnavailable)

// ErrKeyTooOld means that a change may have been published, and its key forgotten. It is an [ErrUnavailable].
var ErrKeyTooOld = fmt.Errorf("%w: an earlier copy of the change is too old for this replica to know whether it was published: look at the zone before you send it anew", ErrUnavailable)

// memory adds to the replicated state's, which is bounded by counts, what it takes to be bounded by time.
type memory struct {
	marks []mark // one a second, oldest first; the first is the horizon

	refused  map[fsm.Attempt]*refusal // the newest of each attempt in refusals
	refusals []*refusal               // those that may bind a request, oldest first
	dropped  int                      // how many came before those
	restored int                      // how many came before the state was last replaced; it may be of another log
	lost     *fsm.Refuse              // no refusal after this one has been lost by count; nil if none has

	older    map[[16]byte]fsm.Receipt // of the statements after [Replica.forgettable], those that the state has let go
	byNumber map[uint64][][16]byte    // the keys of older, by their statement
	expired  uint64                   // byNumber has nothing up to this one
	gap      uint64                   // the changes up to this statement may never have been in the state
	unread   uint64                   // the changes up to this statement may be in neither the state nor older
	reading  *reading                 // of statement unread, or nil

	reckonedAt, forgettable uint64 // the last argument and result of [Replica.forgettable]

	freshAt    time.Time // every entry that was committed before this has been applied
	refreshing bool      // see [Replica.hasAllBefore]

	doubted   bool      // the log was in doubt at the last look
	revision  uint64    // of the state, at the last look
	revisedAt time.Time // when that was first seen
}

// A mark is how far the log had come at some moment.
type mark struct {
	at                     time.Time
	index, released, taken uint64 // the last entry applied; the state's Released and Taken
	last                   uint64 // the state's last statement
	refusals               int    // counts all that the replica has seen
}

type reading struct {
	job     *disk.Job // fills in the rest
	changes []fsm.Fingerprint
	err     error
}

// startOver is for a state that has not come from the last one entry by entry.
func (m *memory) startOver(unread uint64) {
	m.marks, m.gap, m.unread, m.reading, m.revisedAt = nil, unread, unread, nil, time.Time{}
	if m.older == nil {
		m.refused, m.older, m.byNumber = map[fsm.Attempt]*refusal{}, map[[16]byte]fsm.Receipt{}, map[uint64][][16]byte{}
	}
}

func (r *Replica) noteRefusal(entry *fsm.Refuse, after uint64) {
	m := &r.memory
	e := &refusal{Refuse: entry, after: after, first: after, final: max(after+1, r.contest.strays), count: m.seen()}
	if old := m.refused[e.Attempt]; r.binds(old, after) {
		e.first = old.first
	}
	m.refused[e.Attempt], m.refusals = e, append(m.refusals, e)
}

// restoreRefusals takes those of a state that has just replaced the last.
func (r *Replica) restoreRefusals() {
	m, all := &r.memory, r.state.Refusals()
	if m.restored = m.seen(); len(all) == fsm.MaxRefusals {
		m.lost = all[0]
	}
	for _, e := range all {
		switch old := m.refused[e.Attempt]; {
		case r.state.Age(e) <= bindsFor:
			r.noteRefusal(e, r.state.Last())
		case old == nil:
			r.noteRefusal(e, 0) // it binds only a sender that gives no time
		case r.state.Age(e) < r.state.Age(old.Refuse):
			r.noteRefusal(e, old.after) // and does so for longer than an earlier one
		}
	}
}

// seen counts the refusals that the replica has ever noted.
func (m *memory) seen() int { return m.dropped + len(m.refusals) }

func (m *memory) noteReceipt(r fsm.Receipt) {
	if r.Number > m.expired {
		m.older[r.ID], m.byNumber[r.Number] = r, append(m.byNumber[r.Number], r.ID)
	}
}

// horizon returns the oldest mark since which no verdict has been forgotten.
func (r *Replica) horizon() mark {
	m, st := &r.memory, r.state
	if doubt := r.log.Doubt(); doubt != m.doubted {
		if m.doubted = doubt; doubt {
			m.marks = nil // an old disk may have taken a verdict with it
		}
	}
	if len(m.marks) > 0 && r.log.Applied() < m.marks[len(m.marks)-1].index {
		m.marks = nil // the group was founded anew, and counts from 1
	}
	if m.revision != st.Revision || m.revisedAt.IsZero() {
		m.revision, m.revisedAt = st.Revision, r.now
	}
	now := mark{r.now, r.log.Applied(), st.Released, st.Taken, st.Last(), m.seen()}
	for len(m.marks) > 0 && now.outlasts(m.marks[0], r.keptStatements()) {
		m.marks = m.marks[1:]
	}
	if len(m.marks) == 0 || r.now.Sub(m.marks[len(m.marks)-1].at) >= markEvery {
		m.marks = append(m.marks, now)
	}
	return m.marks[0]
}

// releasedBefore returns the last statement that was released at the last mark before some
// moment, or else at the horizon. later reports whether a mark is after that moment.
func (r *Replica) releasedBefore(later func(mark) bool) uint64 {
	r.horizon()
	marks := r.memory.marks
	return marks[sort.Search(len(marks)-1, func(i int) bool { return later(marks[i+1]) })].released
}

// precedes reports whether m was sent after the mark was made. Terms and indexes are used
// again when the replicas lose their logs, but a number that has been published is not.
func (k mark) precedes(m *wire.Forward) bool {
	return m.Applied >= k.index && (m.Last == 0 || m.Last >= k.last)
}

// outlasts reports whether a verdict that came after old may be forgotten by now.
func (now mark) outlasts(old mark, keptStatements uint64) bool {
	return now.at.Sub(old.at) > keptFor || now.refusals-old.refusals > keptRefusals ||
		now.released-old.released > keptStatements && now.taken-old.taken > fsm.Retention-2*maxBacklogChanges
}

// tendMemory lets go of what is old enough, and reads from the ledger what the memory lacks.
func (r *Replica) tendMemory() {
	m, h := &r.memory, r.horizon()
	for ; m.dropped < h.refusals && !r.binds(m.refusals[0], h.released); m.dropped, m.refusals = m.dropped+1, m.refusals[1:] {
		e := m.refusals[0]
		if r.remembered(e.Refuse) {
			if len(m.refusals) <= keptRefusals {
				break
			}
			m.lost = e.Refuse
		}
		if m.refused[e.Attempt] == e {
			delete(m.refused, e.Attempt)
		}
	}
	if expired := r.forgettable(r.state.Released); expired != m.expired {
		m.expired = expired
		for number, ids := range m.byNumber {
			if number > expired {
				continue
			}
			for _, id := range ids {
				if m.older[id].Number == number {
					delete(m.older, id)
				}
			}
			delete(m.byNumber, number)
		}
	}
	if !r.remembers() && m.reading == nil {
		r.readBack()
	}
}

// keptStatements returns how many statements fill [keptFor] at the present interval, and at least 600.
func (r *Replica) keptStatements() uint64 {
	return max(keptStatements, uint64(keptFor/r.config.Interval))
}

// forgettable returns the last statement whose keys may be forgotten once another is published.
// The interval may have been shorter before a restart, so it goes by the certificates too, where it has them.
func (r *Replica) forgettable(published uint64) uint64 {
	if m := &r.memory; m.reckonedAt != published {
		number, kept := published, r.keptStatements()
		// 5 s of slack keep a statement that was a little late from doubling the memory.
		for recent := true; recent && number > 0; {
			number -= min(number, kept)
			age, known := r.ageOf(number)
			recent = known && age >= 0 && age < keptFor-5*time.Second
		}
		m.reckonedAt, m.forgettable = published, number
	}
	return r.memory.forgettable
}

// ageOf returns how long ago a statement was certified, if the ledger has its certificate.
func (r *Replica) ageOf(number uint64) (age time.Duration, known bool) {
	roster, rosterErr := r.ledger.RosterAt(number)
	data, err := r.ledger.CertificateAt(number)
	if rosterErr != nil || err != nil {
		return 0, false
	}
	c, err := cosign.ParseCertificate(roster, data)
	if err != nil {
		return 0, false
	}
	return r.env.Clock.Wall().Sub(time.UnixMilli(c.Time)), true
}

// remembers reports whether the replica knows every change after [Replica.forgettable].
func (r *Replica) remembers() bool {
	return r.memory.unread == 0 || r.memory.unread <= r.forgettable(r.state.Released)
}

// remembersKeys reports whether the replica would recognise a change that was published up to so long ago.
// Unlike its horizon, the keys of the last [Replica.keptStatements] outlast a restart.
func (r *Replica) remembersKeys(age time.Duration) bool {
	surely := r.keptStatements() * 5 / 6 // the rest allow for clocks, and for the time until the change is judged
	if r.head.Number <= surely || age < time.Duration(surely)*r.config.Interval || r.env.Clock.Now().Add(-age).After(r.horizon().at) {
		return true
	}
	// The log may have stood still meanwhile.
	oldest, known := r.ageOf(r.head.Number - surely)
	return known && oldest > age
}

func (r *Replica) readBack() {
	w, number := new(reading), r.memory.unread
	r.memory.reading = w
	w.job = r.config.FS.Background(func() { w.changes, w.err = r.changesIn(number) })
}

// receiveReading takes in a statement that has been read back, and begins on the one before.
func (r *Replica) receiveReading() {
	m, w := &r.memory, r.memory.reading
	if w == nil || !w.job.Done() {
		return
	}
	if m.reading = nil; w.err != nil {
		r.catchup.Want(m.unread)
		return
	}
	for _, c := range w.changes {
		m.noteReceipt(fsm.Receipt{Fingerprint: c, Number: m.unread})
	}
	if m.unread--; !r.remembers() {
		r.readBack()
	}
	r.again()
}

// changesIn lists the changes of a published statement. It is safe for concurrent use.
func (r *Replica) changesIn(number uint64) ([]fsm.Fingerprint, error) {
	s, err := r.ledger.Parsed(number)
	if err != nil {
		return nil, err
	}
	payload, err := r.ledger.Payload(number)
	if err != nil {
		return nil, err
	}
	if s.Handover != nil {
		payload = payload[s.Batch.Size:]
	}
	return fsm.Fingerprints(payload)
}

// receipt is like [fsm.State.Receipt], with the longer memory.
func (r *Replica) receipt(id [16]byte) (sum [16]byte, number uint64, known bool) {
	if sum, number, known = r.state.Receipt(id); known {
		return sum, number, true
	}
	old, known := r.memory.older[id]
	return old.Sum, old.Number, known
}
