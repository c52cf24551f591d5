package readapi

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"halden.example/halden/snapshot"
)

// Proofs answers a GET of /lookup/ or /answer/ without net/http, for package shortcut. The body is nil unless the
// routes would give the same with status 200. It is nil too for a large answer, which must be metered, and for a name that needs escaping.
// The body is appended to spare, which must be empty.
type Proofs func(ctx context.Context, path string, spare []byte) (header string, body []byte)

const proofHeader = "Access-Control-Allow-Origin: *\r\nCache-Control: " + forASecond + "\r\nContent-Type: " + binary + "\r\n"

var noRequest http.Request // has no part of a path

func (a *api) proofs(ctx context.Context, path string, spare []byte) (header string, body []byte) {
	q, ok := parseQuestion(path)
	if !ok {
		return "", nil
	}
	r, err := a.admit(ctx, &noRequest)
	defer r.release()
	if err != nil {
		return "", nil
	}
	r.spare = spare
	answer, err := a.whenServing(func(r *request) (response, error) {
		if q.answer {
			return a.proveAnswer(r, q.name, q.mark)
		}
		return a.proveLookup(r, q.name)
	})(r)
	if err != nil || len(answer.body) > largeSize {
		return "", nil
	}
	a.owe(len(answer.body) / bytesAMicrosecond)
	return proofHeader, answer.body
}

// A question is a path of /lookup/ or /answer/.
type question struct {
	name   snapshot.Name
	answer bool
	mark   uint64
}

// parseQuestion takes only a path that net/http would neither unescape nor clean.
func parseQuestion(path string) (q question, ok bool) {
	name, ok := strings.CutPrefix(path, "/lookup/")
	if path, q.answer = strings.CutPrefix(path, "/answer/"); q.answer {
		var mark string
		var err error
		mark, name, ok = strings.Cut(path, "/")
		if q.mark, err = strconv.ParseUint(mark, 10, 62); err != nil || mark[0] == '0' && mark != "0" {
			return q, false
		}
	}
	if !ok || name == "." || strings.ContainsFunc(name, needsCare) {
		return q, false
	}
	var err error
	q.name, err = snapshot.ParseName(cmp.Or(name, "."))
	return q, err == nil
}

func needsCare(c rune) bool {
	return !('a' <= c && c <= 'z' || '0' <= c && c <= '9' || c == '.' || c == '-' || c == '_')
}
