package wire

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the threat model's table of messages, and add new ones to testdata/frozen.txt")

func TestTheThreatModelListsEveryRule(t *testing.T) {
	const path, head = "README.md", "| message | from | most bytes | dearest work | sure | each | all |\n"
	senders := map[Senders]string{Witnesses: "witnesses", Replicas: "replicas", Anyone: "any node"}
	work := map[Work]string{Lookup: "lookup", Transfer: "transfer", Signature: "signature", Pairing: "pairing"}
	var want strings.Builder
	want.WriteString(head + "| --- | --- | --: | --- | --: | --: | --: |\n")
	for _, k := range Kinds() {
		rates := "| | |"
		if k.From&Witnesses != 0 {
			rates = fmt.Sprintf("%g | %g | %g |", k.Rate.Sure, k.Rate.Each, k.Rate.All)
		}
		fmt.Fprintf(&want, "| `%s` | %s | %d | %s | %s\n", k.Name, senders[k.From], k.Size, work[k.Work], rates)
	}

	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	table := regexp.MustCompile(regexp.QuoteMeta(head) + `(.+\n)*`)
	if *update {
		err = os.WriteFile(path, table.ReplaceAllLiteral(text, []byte(want.String())), 0o644)
	} else if string(table.Find(text)) != want.String() {
		t.Errorf("the table in %s is not the registry's: check this one, and run go test ./internal/protocol/wire -update\n%s", path, &want)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryKindIsHeldToItsSizeAndSenders(t *testing.T) {
	for _, k := range Kinds() {
		for _, role := range []Senders{Witnesses, Replicas} {
			if allowed := Check(role, k.Tag, k.Size) == nil; allowed != (k.From&role != 0) || Check(role, k.Tag, k.Size+1) == nil {
				t.Errorf("%s from role %d", k.Name, role)
			}
		}
	}
	long := Encode(&Gossip{Wall: 1})
	if _, err := Decode(append(long, make([]byte, OnePacket+MaxExtension)...)); err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Errorf("an oversized message: %v", err)
	}
}
