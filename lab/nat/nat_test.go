package nat

import "testing"

func TestOnlyAnOpenPeerThatWasLatelyCalledGetsIn(t *testing.T) {
	r := NewRouter()
	r.Open(1, 0)
	if !r.Admits(1, nil, Lasts-1) {
		t.Error("an answer was kept out")
	}
	if r.Admits(2, nil, 0) || r.Admits(1, nil, Lasts) || r.Admits(1, NewRouter(), 0) {
		t.Error("a stranger, a late answer or a hidden peer got in")
	}
}
