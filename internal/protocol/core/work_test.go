package core

import (
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
)

func TestABatchThatItsFileHasChangedStopsTheNode(t *testing.T) {
	bulk.Use(t.TempDir())
	data := Work{}.Concat(make([]byte, bulk.Large), []byte{1})
	if bulk.Mapped() == 0 {
		t.Skip("this system keeps it in plain memory")
	}
	d := cosign.DigestOf(data)
	MustStillBe(d, data)
	data[bulk.Large] = 0
	defer func() {
		if recover() != bulk.ErrChanged {
			t.Error("the node goes on")
		}
	}()
	MustStillBe(d, data)
}
