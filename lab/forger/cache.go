package main

import (
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

// restamp returns a certificate of the same checkpoint that bears the present time, and lacks witness 0.
func (l loot) restamp(certificate []byte) []byte {
	stamp := l.authority.Stamp(must(cosign.PeekCheckpoint(certificate)), cosign.Hash{}, l.roster.ID(), time.Now().UnixMilli())
	signers := cosign.NewSet(len(l.roster.Witnesses))
	var pieces []cosign.Signature
	for i := 1; i < len(l.roster.Witnesses); i++ {
		key := must(config.ReadWitnessKey(l.witnessFile(i, "witness.key")))
		pieces = append(pieces, key.Signing.Sign(stamp.Message()))
		signers.Add(i)
	}
	return l.authority.Certify(l.roster, &stamp, cosign.Aggregate{Signers: signers, Signature: must(cosign.Add(pieces))}).Bytes()
}

// serveCache repeats the first answer to /head and to each lookup, with a new stamp. It passes on all else, but below
// /later it denies the full certificates by number, so that only one of a later statement can meet a policy.
func serveCache(l loot, address, server string) error {
	honest := httputil.NewSingleHostReverseProxy(must(url.Parse(server)))
	var first sync.Map
	return http.ListenAndServe(address, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		path, later := strings.CutPrefix(r.URL.Path, "/later")
		r.URL.Path = path
		switch {
		case later && strings.HasPrefix(path, "/full/certificate/"):
			http.NotFound(w, r)
		case path == "/head" || strings.HasPrefix(path, "/lookup/"):
			answer := must(http.Get(server + path))
			defer answer.Body.Close()
			body, _ := first.LoadOrStore(path, must(io.ReadAll(answer.Body)))
			excerpt := must(cosign.ParseExcerpt(body.([]byte)))
			excerpt.Certificate = l.restamp(excerpt.Certificate)
			w.Write(excerpt.Bytes())
		default:
			honest.ServeHTTP(w, r)
		}
	}))
}
