package readapi_test

import (
	"bytes"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAKeptProofIsOfItsOwnNameAndOfTheHead(t *testing.T) {
	log := testlog.New(testnet.New(4, 3))
	config := log.Config()
	config.Limits.Requests = 1 // so that all share a slot
	api := testlog.Handler(config)
	for round := range 3 {
		log.Publish(fmt.Sprint("replace a. TXT a-in-", round), fmt.Sprint("replace b. TXT b-in-", round))
		for _, path := range []string{"/lookup/a", "/lookup/b", "/answer/0/a", "/answer/1/b", "/answer/99/b", "/lookup/a", "/lookup/a"} {
			answer := httptest.NewRecorder()
			if api.ServeHTTP(answer, httptest.NewRequest("GET", path, nil)); !strings.Contains(answer.Body.String(), fmt.Sprint(path[len(path)-1:], "-in-", round)) {
				t.Errorf("%s in round %d: %q", path, round, answer.Body)
			}
		}
	}
}

func TestKeptHashesGiveTheLedgersProof(t *testing.T) {
	log := testlog.New(testnet.New(4, 3))
	api := testlog.Handler(log.Config())
	for head := uint64(3); head < 20; head++ {
		log.Grow(head)
		for mark := uint64(1); mark < head-1; mark++ {
			proof := testnet.Must(log.Ledger.ProveTree(head, mark))
			want, answer := []byte{byte(len(proof))}, httptest.NewRecorder()
			for _, hash := range proof {
				want = append(want, hash[:]...)
			}
			api.ServeHTTP(answer, httptest.NewRequest("GET", fmt.Sprint("/answer/", mark, "/a"), nil))
			if !bytes.HasPrefix(testnet.Must(cosign.ParseExcerpt(answer.Body.Bytes())).Entries[0].Attachment, want) {
				t.Errorf("a wrong proof from %d to %d", mark, head)
			}
		}
	}
}
