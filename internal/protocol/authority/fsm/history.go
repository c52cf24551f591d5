package fsm

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// AbandonHistory lets the proposed roster take office though no replica has the log's whole history.
type AbandonHistory struct {
	Revision uint64      // the entry does nothing unless this is [State.Revision]
	Roster   cosign.Hash // nor unless this is the id of the proposed one
}

func (*AbandonHistory) kind() byte { return 20 }

func (e *AbandonHistory) Code(c *wire.Codec) {
	wire.Number(c, &e.Revision)
	c.Hash(&e.Roster)
}

func (st *State) abandonHistory(e *AbandonHistory) {
	if e.Revision == st.Revision && st.Proposed != nil && st.Proposed.Roster == e.Roster {
		st.Revision, st.HistoryAbandoned = st.Revision+1, true
	}
}

// abandonment returns the entry that stands for [State.HistoryAbandoned], if that is set.
func (st *State) abandonment() []Entry {
	if !st.HistoryAbandoned || st.Proposed == nil {
		return nil
	}
	return []Entry{&AbandonHistory{Roster: st.Proposed.Roster}}
}
