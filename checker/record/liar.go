package record

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// A liar is a cache that Halden's own clients are given as their first server. It passes off first
// certificates as full ones, and lies in half of its other answers. Each lie is recorded under /lie/HOW.
type liar struct {
	*recorder
	pastMu sync.Mutex
	past   map[string][][]byte // the true answers so far, by the first part of their paths
}

func (r *recorder) lie() {
	server := &http.Server{Addr: r.Liar, Handler: &liar{recorder: r, past: map[string][][]byte{}}}
	r.all.Go(func() { <-r.ctx.Done(); server.Close() })
	server.ListenAndServe() // if it fails, the record has no lies
}

func (l *liar) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	began := time.Now().UnixMilli()
	path, full := strings.CutPrefix(request.URL.EscapedPath(), "/full")
	e := Exchange{Path: path}
	if l.send(l.Replicas[l.anyReplica()], &e) != nil {
		e.Status = http.StatusBadGateway
	}
	if e.Status != http.StatusOK || len(e.Body) == 0 {
		w.WriteHeader(e.Status)
		return
	}
	kind := strings.Split(path, "/")[1]
	l.pastMu.Lock()
	l.past[kind] = append(l.past[kind], e.Body)
	past := l.past[kind]
	l.pastMu.Unlock()

	how := ""
	if full {
		how = "not-full"
	} else if rand.IntN(2) == 0 {
		how = []string{"replayed", "altered", "cut-short", "denied", "stalled"}[rand.IntN(5)]
	}
	if how != "" {
		l.write(Exchange{Server: "liar", Path: "/lie/" + how, Began: began})
	}
	switch how {
	case "replayed":
		e.Body = past[rand.IntN(len(past))]
	case "altered":
		e.Body = slices.Clone(e.Body)
		e.Body[rand.IntN(len(e.Body))] ^= 1
	case "cut-short":
		e.Body = e.Body[:rand.IntN(len(e.Body))]
	case "denied":
		w.WriteHeader(http.StatusNotFound)
		return
	case "stalled":
		<-request.Context().Done()
	}
	w.Write(e.Body)
}
