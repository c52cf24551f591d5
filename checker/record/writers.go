package record

import (
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"halden.example/review/format"
)

// The reasons for which a change must be refused.
const (
	Malformed  = "it would break the zone"
	Unsigned   = "it would break the signatures"
	FalseToken = "its token is false"
	OutOfScope = "its token is for another name"
	TooRare    = "its token may not add such a record"
	Revoked    = "its token has been revoked"
)

func (r *recorder) anyReplica() int { return rand.IntN(len(r.Replicas)) }

// change returns a good change under a new key. Its record has so many further strings of 250 bytes.
func (r *recorder) change(padding int) Exchange {
	key := fmt.Sprint(r.prefix, "-", r.keys.Add(1))
	text := fmt.Sprintf("replace %s 60 TXT %q%s\n", r.Name, key, strings.Repeat(fmt.Sprintf(" %q", strings.Repeat("x", 250)), padding))
	completed := r.Advance && rand.IntN(2) == 0
	if r.Advance && !completed {
		text += "advance .\n"
	}
	return Exchange{Path: "/changes", Key: key, Sent: text, Completed: completed, secret: r.token}
}

// settle repeats a request at one replica after another until the answer is final, and returns its status.
// A replica whose receipt names a statement is at once asked for its certificate.
func (r *recorder) settle(e Exchange) int {
	for node := r.anyReplica(); ; node = (node + 1) % len(r.Replicas) {
		answer := r.ask(node, e)
		var receipt struct{ Number uint64 }
		if json.Unmarshal(answer.Body, &receipt); receipt.Number != 0 {
			r.all.Go(func() { r.get(node, "/certificate/", receipt.Number) })
		}
		if status := answer.Status; status/100 == 2 || status/100 == 4 && status != http.StatusTooManyRequests || !r.sleep(2*pause) {
			return status
		}
	}
}

// submit sends one change until it is acknowledged. It sends it again, at once and
// much later, as a client would that had missed the answer. Of some it
// then asks the receipt, and under the keys of others it tries another change.
func (r *recorder) submit(count int) {
	if r.WriteFor > 0 && time.Since(r.began) > r.WriteFor {
		return
	}
	change := r.change(0)
	if count%8 == 7 {
		change = r.change(80) // over 16 KiB, so it travels as a batch
	}
	if count%4 == 0 {
		r.all.Go(func() { r.ask(r.anyReplica(), change) })
	}
	if r.settle(change)/100 != 2 {
		return
	}
	if count%4 == 3 {
		r.submitWrong(count / 4)
	}
	if !r.sleep(rand.N(20 * time.Second)) {
		return
	}
	r.ask(r.anyReplica(), change)
	switch count % 4 {
	case 1:
		r.ask(r.anyReplica(), Exchange{Path: "/changes/" + change.Key, Key: change.Key, secret: r.token})
	case 2:
		change.Sent = strings.Replace(change.Sent, " 60 ", " 61 ", 1)
		r.ask(r.anyReplica(), change)
	}
}

// submitWrong sends a change that must be refused. The name must have its TXT record by then.
func (r *recorder) submitWrong(count int) {
	change := r.change(0)
	switch count % 4 {
	case 0:
		change.Refuse, change.Sent = Malformed, fmt.Sprintf("add %s 60 CNAME example.\n", r.Name)
	case 1:
		change.Refuse, change.Sent = Malformed, fmt.Sprintf("add %s 60 SOA a. b. 1 2 3 4 5\n", r.Name)
	case 2:
		change.Refuse, change.secret = FalseToken, cryptorand.Text()
	case 3:
		r.useToken(count/4%2 == 0)
		return
	}
	r.settle(change)
}

// useToken makes a named token, for the recorder's name or for another, sends changes with
// it, revokes it, and then sends a change with it to every replica: at once, and again much later.
func (r *recorder) useToken(ours bool) {
	first, secret, scope := r.change(0), "halden2-"+cryptorand.Text(), r.Name
	name, sum := strings.ToLower(first.Key), format.Sum([]byte(secret))
	if !ours {
		first.Refuse, scope = OutOfScope, "other-"+r.Name
	}
	token, _ := json.Marshal(map[string]any{"name": name, "sha256": sum[:], "secret": secret, "names": []string{scope}})
	if r.settle(Exchange{Path: "/tokens", Sent: string(token), secret: r.token})/100 != 2 {
		return
	}
	first.Token, first.secret = name, secret
	r.settle(first)
	if ours && r.Rare {
		rare := r.change(0)
		rare.Refuse, rare.Token, rare.secret, rare.Sent = TooRare, name, secret, fmt.Sprintf("add *.%s 60 NS ns.example.\n", r.Name)
		r.settle(rare)
	}
	// A replica that says that there is no such token has also said that it is no use.
	if status := r.settle(Exchange{Path: "/tokens/" + name, Method: http.MethodDelete, secret: r.token}); status/100 != 2 && status != http.StatusNotFound {
		return
	}
	for _, delay := range []time.Duration{0, rand.N(30 * time.Second)} {
		if !r.sleep(delay) {
			return
		}
		for node := range r.Replicas {
			late := r.change(0)
			late.Refuse, late.Token, late.secret = Revoked, name, secret
			r.all.Go(func() { r.ask(node, late) })
		}
	}
}

// flood sends changes of 2 KB at 10,000 a second, and waits for no answer before the next.
// It repeats only those that are in doubt, so that a 429 is the last word on its change.
func (r *recorder) flood(int) {
	if _, err := os.Stat(r.drainFile); err == nil {
		return
	}
	for sent := 0; sent < r.Flood && (sent%100 != 0 || r.sleep(10*time.Millisecond)); sent++ {
		r.all.Go(func() {
			for change := r.change(8); inDoubt(r.ask(r.anyReplica(), change).Status) && r.sleep(4*pause); {
			}
		})
	}
}

// crowd has so many small changes confirmed, with up to 5,000 waiting at once.
func (r *recorder) crowd() {
	var senders sync.WaitGroup
	waiting := make(chan struct{}, 5000)
	for sent := 0; sent < r.Crowd && (sent%20 != 0 || r.sleep(10*time.Millisecond)); sent++ {
		waiting <- struct{}{}
		senders.Go(func() {
			for change := r.change(0); r.ask(r.anyReplica(), change).Status/100 != 2 && r.sleep(4*pause); {
			}
			<-waiting
		})
	}
	senders.Wait()
}

func inDoubt(status int) bool { return status/100 != 2 && status/100 != 4 }
