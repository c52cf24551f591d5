package cosign_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
)

// The example is also what keeps these formats from changing by accident.
func TestExampleOfTheSpecification(t *testing.T) {
	_, example, _ := bytes.Cut(must(os.ReadFile("../docs/spec.md")), []byte("\n## Example\n"))
	var blocks [][]byte
	for i, part := range bytes.Split(example, []byte("```\n")) {
		if i%2 == 1 {
			blocks = append(blocks, part)
		}
	}
	roster := must(cosign.ParseRoster(blocks[0]))
	one := must(ledger.Genesis(roster).Extend(blocks[1], must(hex.DecodeString(string(bytes.TrimSpace(blocks[2]))))))
	two := must(one.Extend(blocks[3], nil))
	c := must(roster.OpenCertificate(blocks[4]))
	if c.Checkpoint != two.Checkpoint || !bytes.Equal(c.Message(), blocks[5]) || !slices.Equal(roster.Names(c.Aggregate.Signers), []string{"w0", "w1"}) {
		t.Errorf("the certificate is not as described: %+v", c)
	}
}
