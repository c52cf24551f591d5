package record

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"halden.example/review/format"
)

const pause = 250 * time.Millisecond

// get asks a node and, if that has pruned the answer, its archive.
func (r *recorder) get(node int, path ...any) Exchange {
	e := r.ask(node, Exchange{Path: fmt.Sprint(path...)})
	if archive, same := strings.CutSuffix(e.Location, e.Path); same && e.Status == http.StatusTemporaryRedirect {
		return r.exchange(archive, Exchange{Server: Archive, Path: e.Path})
	}
	return e
}

// anyNode picks a replica a third of the time, and else a witness.
func (r *recorder) anyNode() int {
	if len(r.Witnesses) == 0 || rand.IntN(3) == 0 {
		return r.anyReplica()
	}
	return len(r.Replicas) + rand.IntN(len(r.Witnesses))
}

// followReplica keeps a request for the next statement waiting at one replica.
// Together, these followers collect the whole log with its payloads.
func (r *recorder) followReplica(node int) {
	for r.ctx.Err() == nil {
		if next := r.head.Load() + 1; r.entry(node, next) {
			r.head.CompareAndSwap(next-1, next)
		} else {
			r.sleep(pause)
		}
	}
}

func (r *recorder) entry(node int, number uint64) bool {
	answer := r.get(node, "/entry/", number)
	e, err := format.ParseExcerpt(answer.Body)
	if answer.Status != http.StatusOK || err != nil {
		return false
	}
	s, _ := format.ParseStatement(e.Statements[0]) // the excerpt has parsed
	return s.Owns(e.Attachments[0]) || r.head.Load() >= number || r.get(node, "/payload/", number).Status == http.StatusOK
}

// followAnyone asks another node for each statement, by the plainest of the URLs.
func (r *recorder) followAnyone() {
	for next := uint64(1); r.sleep(pause / 2); {
		node := r.anyNode()
		if next <= r.head.Load() && r.get(node, "/certificate/", next).Status == http.StatusOK && r.get(node, "/statement/", next).Status == http.StatusOK {
			next++
		}
	}
}

// followFull asks one replica for each statement's full certificate, as soon as it is published,
// and again just before its hour is over.
func (r *recorder) followFull(node int) {
	for next := uint64(1); r.sleep(pause / 2); {
		for head := r.head.Load(); next <= head; next++ {
			path := fmt.Sprint("/full/certificate/", next)
			r.all.Go(func() {
				if r.sleepUntil(r.awaitFull(node, path).Add(time.Hour - 10*time.Second)) {
					r.get(node, path)
				}
			})
		}
	}
}

// fullWithin is for how long the recorder asks for a full certificate each second. It is due in half that.
// An outage can hold one up for longer, so after that it asks every fifth second.
const fullWithin = 10 * time.Second

// awaitFull asks for a full certificate, which comes some time after the first, until it is
// served. It returns when the first answer came.
func (r *recorder) awaitFull(node int, path string) time.Time {
	began := time.Now()
	answer, first := r.get(node, path), time.Now()
	for gap := 4 * pause; answer.Status != http.StatusOK && r.sleep(gap); answer = r.get(node, path) {
		if time.Since(began) >= fullWithin {
			gap = fullWithin / 2
		}
	}
	return first
}

// read asks one random node one random thing.
func (r *recorder) read(count int) {
	node, head := r.anyNode(), r.head.Load()
	old := 1 + rand.Uint64N(head)
	if rand.IntN(2) == 0 {
		old = head - rand.Uint64N(min(head, 10))
	}
	switch count % 11 {
	case 0, 1:
		r.get(node, "/checkpoint")
	case 2:
		r.get(node, "/lookup/", r.Name)
	case 3:
		r.get(node, "/lookup/", []string{"com", "no", "a.root-servers.net", fmt.Sprint("absent-", count)}[rand.IntN(4)])
	case 4:
		r.insist(node, fmt.Sprint("/certificate/", old))
	case 5:
		r.insist(node, fmt.Sprint("/statement/", old))
	case 6:
		r.get(node, "/certificate/", head+1+rand.Uint64N(2))
	case 7:
		r.get(node, "/evidence")
	case 8:
		r.get(r.anyReplica(), "/full/certificate/", old)
	case 9:
		r.get(r.anyReplica(), "/full/checkpoint")
	case 10:
		r.insist(node, fmt.Sprint("/payload/", max(old, 2))) // the first is the whole zone
	}
}

// readDerived asks a random node for one of the things that only auditors and new clients want.
func (r *recorder) readDerived(count int) {
	node, head := r.anyNode(), r.head.Load()
	old := 1 + rand.Uint64N(head)
	switch count % 7 {
	case 0:
		r.get(node, "/head")
	case 1:
		r.get(node, "/entries/", old+1, "/", old+4)
		r.get(node, "/entries/", max(head, 3)-1, "/", head+8)
	case 2:
		r.get(node, "/consistency/", 1+rand.Uint64N(old), "/", old)
	case 3, 4:
		r.get(node, fmt.Sprintf("/tile/%s/%03d.p/%d", []string{"0", "entries"}[count%7-3], old/256, max(old%256, 1)))
	case 5:
		r.get(node, "/handover/", 2+rand.IntN(2))
	case 6:
		r.get(node, "/roster/", 1+rand.IntN(3))
	}
}

// insist gives a node that is catching up half a minute to find something.
func (r *recorder) insist(node int, path string) {
	for try := 0; try < 10 && r.get(node, path).Status == http.StatusServiceUnavailable && r.sleep(3*time.Second); try++ {
	}
}
