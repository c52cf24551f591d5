package stream

import (
	"testing"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/lab/fakebls"
)

func TestOnlyARosterWithFewNewcomersInheritsSegments(t *testing.T) {
	senderTo := func(witnesses int) *Sender {
		return NewSender(core.Env{}, SenderConfig{Roster: fakebls.NewNetwork(witnesses, witnesses*7/10).Roster})
	}
	for witnesses, want := range map[int]bool{100: true, 130: true, 131: false} {
		if got := senderTo(witnesses).Inherit(senderTo(128)); got != want {
			t.Errorf("from 128 witnesses to %d, it inherits: %v", witnesses, got)
		}
	}
}
