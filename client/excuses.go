package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// excuses are those of servers that have lately been heard out on one kind of question, and had nothing better than
// the others. So while the log stands still, a server that hangs holds up one call, and not each. A nil one has none.
type excuses struct {
	servers sync.Map    // an excuse for each index
	hearing atomic.Bool // a race goes on without its caller; at most one does
}

type excuse struct {
	until  time.Time
	failed bool // it gave no result at all
}

// grant is for the end of a race in which all have had their say. A server's word that it has nothing
// newer holds for as long as a head passes for the newest. One that failed is given that, and the time to hear it out again.
func (e *excuses) grant(runners []runner) {
	for i, s := range runners {
		switch {
		case e == nil:
		case s.better:
			e.revoke(i)
		case s.err != nil && !isAnswer(s.err):
			e.servers.Store(i, excuse{time.Now().Add(lagging + patience), true})
		default:
			e.servers.Store(i, excuse{time.Now().Add(lagging), false})
		}
	}
}

func (e *excuses) revoke(server int) {
	if e != nil {
		e.servers.Delete(server)
	}
}

func (e *excuses) of(server int) (excused, failed bool) {
	if e == nil {
		return false, false
	}
	stored, _ := e.servers.Load(server)
	x, _ := stored.(excuse)
	return time.Now().Before(x.until), x.failed
}
